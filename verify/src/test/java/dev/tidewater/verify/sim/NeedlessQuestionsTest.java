package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedResults.RESULTS;
import static dev.tidewater.verify.sim.StagedResults.ROWS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every sender and every clock is sound, so the job must go on with no operator. */
class NeedlessQuestionsTest {
    private static final long PERIOD_MILLIS = Duration.ofMinutes(15).toMillis();

    @Test
    void aJoinGoesOnAfterAFollowersBriefStall() {
        assertThat(problemsAfterFollowersStallFor(100)).isEmpty();
    }

    @Test
    void alsoAfterOneOfTwoSeconds() {
        assertThat(problemsAfterFollowersStallFor(2_000)).isEmpty();
    }

    @Test
    void alsoIfTheWorkerIsAwayMeanwhile() {
        Joining job = new Joining();
        job.whileTheWorkersAreAway(() -> job.stallFollowersFor(2_000));
        List<String> problems = job.problemsAtLast();

        KnownBug.expectFailure("RD3b", "order-join", () -> assertThat(problems).isEmpty());
    }

    /** Each sample of the followers then takes several round trips. */
    @ParameterizedTest
    @ValueSource(longs = {35, 70, 110})
    void butADistantKafkaIsNoStallAndExcusesNoSlowClock(long oneWayMillis) {
        Joining job = new Joining();
        job.world.weather().slowness().moveBrokersAway(oneWayMillis * Timeline.MILLIS);
        job.pass(60);

        job.deliverAnEventBehindAChange(job.only(INPUT), "key", -1);

        assertThat(job.problemsAtLast()).anyMatch(problem -> problem.contains("order-join"));
    }

    @Test
    void aJoinGoesOnAfterABrokerHasDied() {
        assertThat(problemsAfterABrokerDies(6)).isEmpty();
    }

    @Test
    void alsoIfOneSenderTakesHalfAMinuteToNotice() {
        assertThat(problemsAfterABrokerDies(30)).isEmpty();
    }

    @Test
    void alsoIfItsWorkerIsReplacedMeanwhile() {
        Joining job = new Joining();
        job.only(INPUT).electUncleanly(0, (_, _) -> {});
        job.write(INPUT, "key", "event");
        job.pass(12);
        job.cluster.workers().forEach(Machine::kill);
        job.cluster.workers().forEach(job.cluster::boot);
        job.pass(15);

        job.deliverAnEventBehindAChange(job.only(INPUT), "key", -1);

        assertThat(job.problemsAtLast()).isEmpty();
    }

    @Test
    void alsoIfThePartitionIsNewAndHasHadFewerElectionsThanTheOldOne() {
        Joining job = new Joining();
        String key = job.keyIn(1, 2);
        IntStream.range(0, 5).forEach(_ -> job.only(INPUT).electUncleanly(0, (_, _) -> {}));
        job.write(INPUT, "key", "event");
        job.order(new Remedy.FollowInput(INPUT, List.of(2)));
        job.cluster.kafka().grow(INPUT, 2);
        job.pass(30);
        job.write(ROWS, key, "first");
        job.write(INPUT, job.keyIn(0, 2), "event");
        job.write(INPUT, key, "event");
        job.pass(60);
        job.partitionOf(INPUT, key).electUncleanly(0, (_, _) -> {});
        job.write(INPUT, key, "event");
        job.pass(25);

        job.deliverAnEventBehindAChange(job.partitionOf(INPUT, key), key, -1);

        assertThat(job.problemsAtLast()).isEmpty();
    }

    /** Its clock has gone wrong, so the event may have followed the change. */
    @Test
    void butNoElectionExplainsASenderThatHasSinceBeenOnTime() {
        Joining job = new Joining();
        job.only(INPUT).electUncleanly(0, (_, _) -> {});
        job.writeAs(7, job.only(INPUT), "key", job.nowMillis());
        job.pass(25);

        job.deliverAnEventBehindAChange(job.only(INPUT), "key", 7);

        assertThat(job.problemsAtLast()).singleElement().asString().contains("order-join");
    }

    @Test
    void aJoinGoesOnAfterAnOutageOfKafka() {
        assertThat(problemsAfterAnOutageOf(100)).isEmpty();
    }

    @Test
    void alsoAfterOneOfMoreThanThreeMinutes() {
        assertThat(problemsAfterAnOutageOf(200)).isEmpty();
    }

    /** The row's three minutes are over when Kafka returns, or soon after, and the event comes only later. */
    @ParameterizedTest
    @CsvSource({"240, 8", "170, 20"})
    void anEventThatWasKeptThroughItGetsTheRowOfItsTime(int outageSeconds, int secondsToReconnect) {
        Joining job = new Joining();
        long sentMillis = job.nowMillis();
        job.passMillis(100);
        job.write(ROWS, "key", "second");
        job.passMillis(200);
        job.cutOffKafkaFor(outageSeconds);
        job.pass(secondsToReconnect);
        job.deliverEventOf(sentMillis);

        assertThat(job.problemsAtLast()).isEmpty();
        assertThat(job.results()).hasSize(31).containsOnly("first");
    }

    @Test
    void butOneThatWasOldBeforeItBeganIsAQuestion() {
        Joining job = new Joining();
        long sentMillis = job.nowMillis();
        job.pass(1);
        job.write(ROWS, "key", "second");
        job.pass(240);
        job.cutOffKafkaFor(200);
        job.deliverEventOf(sentMillis);

        assertThat(job.problemsAtLast()).singleElement().asString().contains("order-join");
    }

    @Test
    void aStragglerAmongSparseReadingsIsLate() {
        assertThat(problemsAfterAStraggler((_, sends) -> sends.run())).isEmpty();
    }

    @Test
    void alsoInABacklog() {
        assertThat(problemsAfterAStraggler(StagedResults::whileTheWorkersAreAway))
                .isEmpty();
    }

    @Test
    void oneCallMayEmitFourMegabytes() {
        assertThat(problemsAfterOneCallEmits(4_000)).isEmpty();
    }

    @Test
    void orTen() {
        List<String> problems = problemsAfterOneCallEmits(10_000);

        KnownBug.expectFailure("US2", "skip-record", () -> assertThat(problems).isEmpty());
    }

    private static List<String> problemsAfterOneCallEmits(int kilobytes) {
        StagedResults job = new StagedResults(Job.reading(INPUT, TEXT, TEXT)
                .writing(RESULTS)
                .process((_, result, context) ->
                        StagedResults.keys(kilobytes).forEach(key -> context.emit(RESULTS, key, result)))) {};
        job.startOneWorker();
        job.write(INPUT, "key", "x".repeat(1_000));
        job.pass(30);
        return job.problems();
    }

    private static List<String> problemsAfterFollowersStallFor(long millis) {
        Joining job = new Joining();
        job.stallFollowersFor(millis);
        return job.problemsAtLast();
    }

    /** One sender reaches the new leader after 4 s. The other keeps an event until its request has timed out. */
    private static List<String> problemsAfterABrokerDies(int timeoutSeconds) {
        Joining job = new Joining();
        Runnable revive = job.cluster
                .kafka()
                .broker(SimKafka.brokerOf(new Partition(INPUT, 0)))
                .lose();
        job.pass(4);
        revive.run();
        job.write(INPUT, "key", "event");
        job.pass(timeoutSeconds - 6);
        long sentMillis = job.nowMillis();
        job.pass(1);
        job.write(ROWS, "key", "second");
        job.pass(1);
        job.deliverEventOf(sentMillis);
        return job.problemsAtLast();
    }

    /** The table's sender is back at once, and that of the events 5 s later. */
    private static List<String> problemsAfterAnOutageOf(int seconds) {
        Joining job = new Joining();
        long startMillis = job.nowMillis();
        job.cutOffKafkaFor(seconds);
        job.write(job.only(ROWS), "key", "second", startMillis + 2_000);
        job.pass(5);
        job.deliverEventOf(startMillis + 1_000);
        return job.problemsAtLast();
    }

    /** Meters report every 15 minutes, and the last reading is a period late. */
    private static List<String> problemsAfterAStraggler(BiConsumer<StagedResults, Runnable> during) {
        Pipeline pipeline = new Pipeline();
        StagedLookups.timedEvents(pipeline)
                .byKey()
                .window(Windows.tumbling(Duration.ofMillis(PERIOD_MILLIS)))
                .aggregate("window", Aggregate.count())
                .map(window -> "" + window.value())
                .to(RESULTS);
        StagedResults job = new StagedResults(pipeline.job()) {};
        job.pass(3_600);
        job.startOneWorker();
        long firstMillis = job.nowMillis() - 3 * PERIOD_MILLIS;
        StagedResults.keys(3).forEach(meter -> job.write(INPUT, meter, "" + firstMillis));
        job.pass(3);
        during.accept(job, () -> {
            for (int period : List.of(1, 2)) {
                job.write(INPUT, "key0", "" + (firstMillis + period * PERIOD_MILLIS));
                job.pass(2);
            }
            job.write(INPUT, "key1", "" + (firstMillis + PERIOD_MILLIS));
        });
        job.pass(30);
        return job.problems();
    }

    private static final class Joining extends StagedResults {
        Joining() {
            super(joining());
            startOneWorker();
            write(ROWS, "key", "first");
            for (int event = 0; event < 30; event++) {
                pass(1);
                write(INPUT, "key", "event");
            }
            pass(1);
        }

        void cutOffKafkaFor(int seconds) {
            Set<String> hosts = cluster.machines().stream().map(Machine::host).collect(Collectors.toSet());
            Runnable mend = world.weather().cut(hosts, Set.of(Weather.KAFKA));
            pass(seconds);
            mend.run();
        }

        void stallFollowersFor(long millis) {
            Runnable mend = cluster.kafka().stallReplicationOf(new Partition(INPUT, 0));
            only(INPUT).writeStray(new Entry(TEXT.encode("key"), TEXT.encode("event"), List.of()));
            passMillis(millis / 2);
            write(ROWS, "key", "second");
            passMillis(millis / 2);
            mend.run();
        }

        void deliverEventOf(long sentMillis) {
            write(only(INPUT), "key", "event", sentMillis);
        }

        void deliverAnEventBehindAChange(SimPartition partition, String key, long producerId) {
            long sentMillis = nowMillis();
            pass(1);
            write(ROWS, key, "second");
            pass(1);
            writeAs(producerId, partition, key, sentMillis);
        }

        void writeAs(long producerId, SimPartition partition, String key, long stampMillis) {
            partition.produceAs(
                    producerId, List.of(new Entry(TEXT.encode(key), TEXT.encode("event"), List.of())), stampMillis, 0);
        }

        List<String> problemsAtLast() {
            pass(90);
            return problems();
        }

        private static Job joining() {
            Pipeline pipeline = new Pipeline();
            StagedLookups.events(pipeline)
                    .byKey()
                    .join("joined", pipeline.table(Job.reading(ROWS, TEXT, TEXT)), (_, row) -> row.orElse("none"))
                    .to(RESULTS);
            return pipeline.job();
        }
    }
}
