package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.starts.StartAt;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A job with an end copies a table. Before the job is created, compaction has left a harmless gap there. */
class EndedTablesTest {
    private static final String TABLE = "names";
    private static final String USES = "uses";
    private static final String QUIET = "quiet";
    private static final String ENDED = "hasEnded=true";
    private static final String BLOCKED = "where --until ends that topic";
    private static final String LOST = "Kafka has lost offsets 1 to 1";
    private static final long HOUR_MILLIS = 3_600_000;
    private static final Output<String, String> ROWS = Output.upserts("rows", Codecs.STRING, Codecs.STRING);

    private final World world = World.create(new Dice(1).fork());
    private Job job = copying();
    private final Cluster cluster = new Cluster(world, Scenario.ofFleet(1), _ -> job);
    private final Client client = cluster.connect(new SimLoop(world, "operator"));
    private final List<String> rows = new ArrayList<>();
    private String status = "";
    private String blockingUse = "lost";

    EndedTablesTest() {
        Trace.silence();
        List.of(USES, QUIET, "late", "audit", "tidewater.ledger.to.named")
                .forEach(topic -> cluster.kafka().grow(topic, 1));
        send("ann", "replaced");
        send("ann", "ann's");
        send("bob", "bob's");
        compact();
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(ROWS.topic())) {
                rows.add(new String(Objects.requireNonNull(entry.value()), StandardCharsets.UTF_8));
            }
        });
    }

    @Test
    void aTablePassesAGapIfNothingFollowsItsEnd() {
        create(Map.of());

        assertThat(run()).contains(ENDED);
        assertThat(rows).containsExactlyInAnyOrder("ann's", "bob's");
    }

    @Test
    void aTablePassesAGapIfWhatFollowsItsEndIsTooYoungForCompaction() {
        cluster.kafka().setCompactionLagMillis(HOUR_MILLIS);
        create(Map.of());
        send("bob", "too late");

        assertThat(run()).contains(ENDED);
        assertThat(rows).containsExactlyInAnyOrder("ann's", "bob's");
    }

    @Test
    void aTableStopsAtARowThatWasReplacedBehindItsEnd() {
        create(Map.of());
        send("bob", "too late");
        compact();

        assertThat(run()).contains(BLOCKED).doesNotContain(ENDED);
    }

    @Test
    void aLagThatIsRaisedAfterTheCreationExcusesNoGap() {
        cluster.kafka().setCompactionLagMillis(500);
        create(Map.of());
        send("bob", "too late");
        compact();
        cluster.kafka().setCompactionLagMillis(HOUR_MILLIS);

        assertThat(run()).contains(BLOCKED).doesNotContain(ENDED);
    }

    @Test
    void noLagExcusesAGapBeforeEarlierOffsets() {
        send("bob", "too late");
        compact();
        cluster.kafka().setCompactionLagMillis(HOUR_MILLIS);
        create(Map.of(
                TABLE, new StartAt.Offsets("the file", _ -> List.of(new StartAt.Offset(0, 3, Optional.empty())))));

        assertThat(run()).contains(BLOCKED).doesNotContain(ENDED);
    }

    @Test
    void aStreamThatFeedsATableStopsAtAnyGapIfTheJobEndsAtATime() {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> changes = pipeline.from(timed(TABLE, Optional.empty()));
        changes.to(Output.appends("audit", Codecs.STRING, Codecs.STRING));
        pipeline.from(timed(USES, Optional.empty()))
                .byKey()
                .join("named", changes.byKey().asTable(), (_, name) -> name.orElse("nobody's"))
                .to(ROWS);
        job = pipeline.job();
        long untilMillis = world.timeline().wallMillis();
        send("bob", "too late");
        compact();

        create(new EndOrder("a time", Optional.of(untilMillis), Map.of(), Optional.empty()));

        assertThat(run()).contains("compaction").doesNotContain(ENDED);
    }

    @Test
    void soDoesAStageThatAcceptsCompaction() {
        job = timed(TABLE, Optional.empty())
                .acceptingCompaction()
                .writing(ROWS)
                .process((key, row, context) -> context.emit(ROWS, key, row));
        long untilMillis = world.timeline().wallMillis();
        send("bob", "too late");
        compact();

        create(new EndOrder("a time", Optional.of(untilMillis), Map.of(), Optional.empty()));

        assertThat(run()).contains("from the time of --until on").doesNotContain(ENDED, "acceptingCompaction");
    }

    @Test
    void aTableThatMayGoIdleHoldsNoEventBackAtTheLatestOffsets() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(timed(USES, Optional.empty()))
                .byKey()
                .joinAsOf(
                        "named",
                        pipeline.table(timed(QUIET, Optional.of(Duration.ofSeconds(5)))),
                        (_, name) -> name.orElse("nobody's"))
                .to(ROWS);
        job = pipeline.job();
        send(QUIET, "bob", "bob's");
        send(USES, "bob", "is closed by the next");
        send(USES, "bob", "stays open");

        create(Map.of());

        assertThat(run()).contains(ENDED);
        assertThat(rows).containsExactly("bob's");
    }

    @Test
    void itsOwnRowsStillTakeItFurther() {
        Pipeline pipeline = new Pipeline();
        EventTime<String> ahead = EventTime.<String>of(Long::parseLong, Duration.ZERO)
                .allowingFutureTimes()
                .lateTo("late");
        pipeline.from(Job.reading(USES, Codecs.STRING, Codecs.STRING).eventTime(ahead))
                .byKey()
                .joinAsOf(
                        "named",
                        pipeline.table(Job.reading(QUIET, Codecs.STRING, Codecs.STRING)
                                .eventTime(ahead.idleAfter(Duration.ofSeconds(5)))),
                        (_, row) -> row.isPresent() ? "joined" : "alone")
                .to(ROWS);
        job = pipeline.job();
        long laterMillis = world.timeline().wallMillis() + 30_000;
        for (long millis : List.of(laterMillis, laterMillis + 2_000)) {
            send(QUIET, "bob", "" + millis);
            send(USES, "bob", "" + (millis + 1_000));
        }

        create(Map.of());

        assertThat(run()).contains(ENDED);
        assertThat(rows).containsExactly("joined");
    }

    @Test
    void aJobThatHasLostResultsEndsOnlyOnceThatIsAccepted() {
        job = Job.reading(USES, Codecs.STRING, Codecs.STRING).writing(ROWS).process((key, use, context) -> {
            if (use.equals(blockingUse)) {
                throw new IllegalStateException(BLOCKED);
            }
            if (!use.equals("last")) {
                context.emit(ROWS, key, use);
            }
        });
        send(USES, "bob", "kept");
        send(USES, "bob", "lost");
        send(USES, "bob", "last");
        create(Map.of());
        assertThat(run()).contains(BLOCKED);
        blockingUse = "last";
        world.timeline().runFor(120 * Timeline.SECONDS);
        SimPartition output = cluster.kafka().partitions(ROWS.topic()).getFirst();
        assertThat(output.electUncleanly(1, (_, _) -> {})).isOne();
        awaitStatus(() -> {}, "accept-loss");

        blockingUse = "none";
        world.timeline().runFor(120 * Timeline.SECONDS);
        status = "";
        awaitStatus(() -> {}, "until=Optional[");
        assertThat(status).contains("accept-loss").doesNotContain(BLOCKED, ENDED);

        awaitStatus(() -> client.remedy(new Remedy.AcceptLoss(), true, _ -> {}), ENDED);
    }

    @Test
    void aJobWhoseInputIsCutShortOfItsEndReadsNoLaterRecord() {
        createAndLoseARecord();
        send(USES, "bob", "too late");

        assertThat(run()).contains(LOST).doesNotContain(ENDED);
        assertThat(rows).containsExactly("kept");
    }

    @Test
    void itAlsoSaysSoIfNothingMoreIsSent() {
        createAndLoseARecord();

        assertThat(run()).contains(LOST).doesNotContain(ENDED);
    }

    @Test
    void anElectionThatLosesNothingLetsItEnd() {
        createForTwoRecords();
        assertThat(cluster.kafka().partitions(USES).getFirst().electUncleanly(0, (_, _) -> {}))
                .isZero();
        send(USES, "bob", "too late");

        assertThat(run()).contains(ENDED);
        assertThat(rows).containsExactly("kept", "second");
    }

    private void createAndLoseARecord() {
        createForTwoRecords();
        assertThat(cluster.kafka().partitions(USES).getFirst().electUncleanly(1, (_, _) -> {}))
                .isOne();
    }

    private void createForTwoRecords() {
        job = Job.reading(USES, Codecs.STRING, Codecs.STRING)
                .writing(ROWS)
                .process((key, use, context) -> context.emit(ROWS, key, use));
        send(USES, "bob", "kept");
        send(USES, "bob", "second");
        create(Map.of());
    }

    private static Stage.Builder<String, String> timed(String topic, Optional<Duration> idleAfter) {
        EventTime<String> time = EventTime.<String>ofRecords(Duration.ZERO);
        return Job.reading(topic, Codecs.STRING, Codecs.STRING)
                .eventTime(idleAfter.map(time::idleAfter).orElse(time).lateTo("late"));
    }

    private static Job copying() {
        Pipeline pipeline = new Pipeline();
        pipeline.table(Job.reading(TABLE, Codecs.STRING, Codecs.STRING)).to(ROWS);
        return pipeline.job();
    }

    private void create(Map<String, StartAt> offsets) {
        create(new EndOrder("latest", Optional.empty(), offsets, Optional.of(new StartAt.Latest())));
    }

    private void create(EndOrder order) {
        Orders orders = new Orders("", 0, List.of(), InputStarts.NONE, Optional.of(order));
        cluster.deployEach(_ -> new Cluster.Build(job, "", _ -> {}, orders), (_, _) -> {});
        cluster.controllers().forEach(cluster::boot);
        awaitStatus(() -> {}, "until=Optional[");
    }

    private String run() {
        cluster.ensureWorkers(1);
        cluster.workers().forEach(cluster::boot);
        awaitStatus(() -> client.command(new Command.Rescale(1), _ -> {}), ENDED, BLOCKED, LOST, "compaction has");
        return status;
    }

    private void awaitStatus(Runnable meanwhile, String... either) {
        Patience.forSavepoints(world, cluster).await(String.join(" or ", either), () -> {
            meanwhile.run();
            client.status(result -> status = result.toString());
            return Optional.of(status).filter(_ -> Arrays.stream(either).noneMatch(status::contains));
        });
    }

    private void send(String key, String row) {
        send(TABLE, key, row);
    }

    private void send(String topic, String key, String row) {
        Entry entry = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(row), List.of());
        cluster.kafka()
                .partitions(topic)
                .getFirst()
                .produce(List.of(entry), world.timeline().wallMillis(), 0);
        world.timeline().runFor(Timeline.SECONDS);
    }

    private void compact() {
        cluster.kafka().partitions(TABLE).getFirst().compactByKey();
    }
}
