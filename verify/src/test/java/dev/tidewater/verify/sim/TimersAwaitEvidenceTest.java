package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.ports.SimTransaction;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No wait makes a timer pass a record that Kafka had when it fell due, and each wait ends with its cause. */
class TimersAwaitEvidenceTest extends StagedSilences {
    private static final int LONG_SECONDS = 150;
    private static final Output<String, Long> HOP = Output.internal("hop", Codecs.STRING, Codecs.LONG);

    private final class Watchdog implements ProcessFunction<String, Long, String> {
        @Override
        public void process(String key, Long wish, Context context, Consumer<String> out) {
            onEvent(key, wish, context);
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept(timer.tag());
        }
    }

    private String failingCall = "";

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void inputThatCannotBeReadHoldsAJobsTimerButNotTheEngines(int earlierStages) {
        startWith(earlierStages);
        send("bob", ENGINES_TIMER);
        beatFor(2);

        Runnable mend = cluster.kafka().takeOffline("in");
        beatFor(28);
        assertThat(lines).containsExactly("engine bob");
        beatFor(LONG_SECONDS - 28);
        assertThat(lines).containsExactly("engine bob");
        assertThat(waits()).contains(Wait.INPUT);
        mend.run();
        beatFor(5);

        assertOnlyARealSilenceIsReported();
    }

    @Test
    void soDoesATopicBetweenStages() {
        startWith(1);
        beatFor(2);

        Runnable mend = cluster.kafka()
                .takeOffline(Cluster.TOPICS.inputOf(cluster.job().stages().getLast()));
        beatFor(LONG_SECONDS);
        mend.run();
        beatFor(10);

        assertOnlyARealSilenceIsReported();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aTimerWaitsForTheRecordsBehindAnOpenTransaction(int earlierStages) {
        startWith(earlierStages);
        beatFor(2);

        List<SimTransaction> open = openTransactions();
        beatFor(LONG_SECONDS);
        assertThat(waits()).contains(Wait.TRANSACTION);
        open.forEach(SimTransaction::abort);
        beatFor(5);

        assertOnlyARealSilenceIsReported();
    }

    /** The other partitions' marks keep coming, and bring the held one's along. */
    @Test
    void alsoIfTheSendersClockHasAlwaysBeenAhead() {
        alsoPrepare = each -> each.onWorkerStart((machine, _) -> machine.loop().setWallSkewMillis(60_000));
        startWith(1);
        send("ann", HEARTBEAT);
        beatFor(10);

        List<SimTransaction> open = openTransactions();
        open.stream().skip(1).forEach(SimTransaction::abort);
        beatFor(20);
        open.getFirst().abort();
        beatFor(5);

        assertThat(linesWith("silent")).containsExactly("silent ann");
        lines.clear();
        assertOnlyARealSilenceIsReported();
    }

    @Test
    void transactionsThatAlwaysOverlapHoldATimerOnlyUntilThoseOfItsTimeHaveEnded() {
        startWith(0);
        send("ann", HEARTBEAT);
        List<SimTransaction> open = openTransactions();

        for (int round = 0; round < 5; round++) {
            beatFor(2);
            List<SimTransaction> next = openTransactions();
            open.forEach(SimTransaction::commit);
            open = next;
        }

        assertThat(linesWith("silent")).containsExactly("silent ann");
    }

    /** The records can be read meanwhile, but the job is far behind. */
    @ParameterizedTest
    @ValueSource(strings = {"confirmPosition", "exists"})
    void aQuestionThatKafkaDoesNotAnswerHoldsATimerAndIsReported(String call) {
        jobs = spend -> job(0, spend);
        alsoPrepare = each -> each.tap((_, ports) -> LogTap.around(ports, (name, _) -> !name.equals(failingCall)));
        begin();
        beatFor(2);

        failingCall = call;
        nanosPerFirstCall = 5 * Timeline.MILLIS;
        String padding = " ".repeat(1_000);
        IntStream.range(0, 16_000).forEach(i -> send("other " + i % 50 + padding, ECHO));
        beatFor(60);
        nanosPerFirstCall = 0;
        assertThat(linesWith("silent")).isEmpty();
        runSeconds(20);
        assertThat(status().has(InputProblem.INPUT_UNAVAILABLE)).isTrue();
        assertThat(waits()).contains(Wait.INPUT);
        failingCall = "";
        runSeconds(3);

        assertThat(linesWith("silent")).hasSize(DEVICES).doesNotHaveDuplicates();
        assertThat(problems()).isEmpty();
    }

    /** The added partitions are not read until the backlog before the growth has been processed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aTimerWaitsForAPartitionThatWasAddedInABacklog(int earlierStages) {
        source = TimersAwaitEvidenceTest::timedSource;
        startWith(earlierStages);
        devices = devices.stream()
                .filter(key -> scenario.partitionOf(key, 3) == 2)
                .toList();
        beatFor(2);

        nanosPerFirstCall = 5 * Timeline.MILLIS;
        IntStream.range(0, 16_000).forEach(i -> send("other " + i % 50, ECHO));
        runSeconds(1);
        cluster.kafka().grow("in", 3);
        runSeconds(1);
        beatFor(90);
        nanosPerFirstCall = 0;
        beatFor(10);

        assertOnlyARealSilenceIsReported();
    }

    @Test
    void aLaterStagesTimerWaitsWhileAGrowthIsAskedAbout() {
        source = TimersAwaitEvidenceTest::timedSource;
        startWith(1);
        beatFor(2);

        cluster.machines().forEach(Machine::kill);
        cluster.kafka().grow("in", 6);
        beatFor(5);
        cluster.machines().forEach(cluster::boot);
        beatFor(LONG_SECONDS);
        assertThat(status().has(InputProblem.INPUT_GREW)).isTrue();
        operator.client().remedy(new Remedy.FollowInput("in", List.of(6)), true, _ -> {});
        beatFor(20);

        assertOnlyARealSilenceIsReported();
    }

    @Test
    void aTimerWaitsForTheEventsThatAJoinHoldsForABlockedTable() {
        jobs = spend -> {
            Pipeline pipeline = new Pipeline();
            pipeline.from(source.get())
                    .byKey()
                    .join("joined", pipeline.table(Job.reading("rows", Codecs.STRING, Codecs.STRING)), (wish, _) -> {
                        // The table's marks have all come long before the last held event goes on.
                        spend.accept(Timeline.MILLIS);
                        return wish;
                    })
                    .byKey(Codecs.LONG)
                    .process("watchdog", new Watchdog())
                    .inStage(stage -> stage.keeping(DUE))
                    .to(OUT);
            return pipeline.job();
        };
        alsoPrepare = each -> each.kafka().grow("rows", 2);
        begin();
        beatFor(4);

        Runnable mend = cluster.kafka().takeOffline("rows");
        IntStream.range(0, 2_000).forEach(i -> send("other " + i % 50, ECHO));
        beatFor(LONG_SECONDS);
        assertThat(linesWith("silent")).isEmpty();
        assertThat(waits()).contains(Wait.TABLE, Wait.EARLIER_STAGE);
        mend.run();
        // A new event would keep the join from reaching the marks.
        runSeconds(2);
        beatFor(13);

        assertOnlyARealSilenceIsReported();
    }

    @Test
    void aTimerWaitsForABroadcastTableThatCannotBeRead() {
        BroadcastTable<String, String> rows = new BroadcastTable<>("rows", Codecs.STRING, Codecs.STRING);
        jobs = _ -> source.get()
                .readingBroadcast(rows)
                .writing(OUT)
                .onTimer((key, _, context) ->
                        context.emit(OUT, key, context.rows(rows).get("row").orElse("none")))
                .process(StagedSilences::onEvent);
        alsoPrepare = each -> each.kafka().grow("rows", 1);
        begin();
        send("ann", HEARTBEAT);
        runSeconds(2);

        Runnable mend = cluster.kafka().takeOffline("rows");
        Entry row = new Entry(Codecs.STRING.encode("row"), Codecs.STRING.encode("changed"), List.of());
        var _ = cluster.kafka().partitions("rows").getFirst().produce(List.of(row), now(), 0);
        runSeconds(LONG_SECONDS);
        assertThat(waits()).contains(Wait.TABLE);
        mend.run();
        runSeconds(5);

        assertThat(lines).containsExactly("changed ann");
    }

    /** The other sender's marks keep coming, so the range commits all the time. */
    @Test
    void theStatusNamesTheEarlierStageWhileOnlyOneOfItsPartitionsIsHeld() {
        startWith(1);
        beatFor(2);

        openTransactions().getFirst().abort();
        beatFor(10);

        List<List<Wait>> looks = Stream.generate(this::waits).limit(5).toList();

        // The range in the middle has no timer, and may be seen as it commits the marks that it has read.
        assertThat(looks)
                .isSubsetOf(List.of(
                        List.of(Wait.TRANSACTION, Wait.EARLIER_STAGE),
                        List.of(Wait.TRANSACTION, Wait.COMMIT, Wait.EARLIER_STAGE)));
    }

    /** The range's position is then beyond the end of its partition, which has records that it has not read. */
    @Test
    void aTimerWaitsForWhatKafkaHasTakenSinceItLostATail() {
        startWith(0);
        beatFor(10);

        cluster.kafka().partitions("in").forEach(partition -> partition.electUncleanly(150, (_, _) -> {}));
        beatFor(3);
        runSeconds(LONG_SECONDS);
        assertThat(linesWith("silent")).isEmpty();
        operator.client().remedy(new Remedy.ResetInput("", false, List.of()), true, _ -> {});
        runSeconds(20);

        assertThat(linesWith("silent")).hasSize(DEVICES).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void timersGoOnOnceATopicThatWasMadeAnewHasBeenTakenUp(int earlierStages) {
        startWith(earlierStages);
        beatFor(2);

        cluster.kafka().recreate("in", 2);
        beatFor(LONG_SECONDS);
        operator.client().remedy(new Remedy.ResetInput("in", false, List.of()), true, _ -> {});
        beatFor(20);

        assertOnlyARealSilenceIsReported();
    }

    @Test
    void timersThatAnUpgradeAddsFireWhileAnotherWorkerStillHasTheOldCode() {
        jobs = _ -> relayedTo(Job.reading(HOP).havingOnlyOperatorsTimers(), (_, _, _) -> {});
        begin();

        jobs = _ -> relayedTo(Job.reading(HOP), (key, wish, context) -> {
            context.emit(OUT, key, "set");
            onEvent(key, wish, context);
        });
        List<String> atWork = hostsWith(0);
        List<Machine> spares = cluster.workers().stream()
                .filter(worker -> !atWork.contains(worker.host()))
                .toList();
        spares.forEach(Machine::kill);
        spares.forEach(cluster::boot);
        runSeconds(10);
        operator.client().command(new Command.Rescale(2), _ -> {});
        runSeconds(20);
        beatFor(1);
        runSeconds(5);

        assertThat(linesWith("set").size()).as("the keys of the new worker").isBetween(1, DEVICES - 1);
        assertThat(linesWith("silent")).hasSameSizeAs(linesWith("set"));
    }

    private Job relayedTo(Stage.Builder<String, Long> last, KeyedFunction<String, Long> function) {
        return source.get()
                .writing(HOP)
                .process((key, wish, context) -> context.emit(HOP, key, wish))
                .then(last.writing(OUT).onTimer(this::onTimer).process(function));
    }

    private static Stage.Builder<String, Long> timedSource() {
        return Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.<Long>of(_ -> 0, Duration.ofSeconds(2)).lateTo("late"));
    }

    private List<SimTransaction> openTransactions() {
        List<SimTransaction> open = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            SimPartition partition = cluster.kafka().partitions("in").get(index);
            open.add(new SimTransaction(world, partition));
            open.getLast()
                    .send(new Entry(
                            Codecs.STRING.encode(keysOf(index).getFirst()), Codecs.LONG.encode(ECHO), List.of()));
        }
        return open;
    }

    private List<Wait> waits() {
        return status().ranges().stream()
                .map(RangeStatus::waitsFor)
                .flatMap(Optional::stream)
                .toList();
    }
}
