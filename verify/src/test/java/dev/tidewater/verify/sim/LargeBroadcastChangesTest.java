package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedResults.ROWS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.adapters.kafka.JobTopicSettings;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broadcast table changes much or often. Nothing fails and Kafka has every row, so the job must keep up with no operator. */
class LargeBroadcastChangesTest {
    private static final int TABLE_ROWS = 100_000;
    private static final byte[] LARGE_ROW = TEXT.encode("a".repeat(100_000));
    private static final byte[] OTHER_LARGE_ROW = TEXT.encode("b".repeat(100_000));

    @Test
    void aJobGoesOnWhileAFifthOfItsTableIsWrittenAgain() {
        assertThat(problemsAfterRewriting(TABLE_ROWS / 5)).isEmpty();
    }

    @Test
    void alsoWhileAllOfItIs() {
        assertThat(problemsAfterRewriting(TABLE_ROWS)).isEmpty();
    }

    @Test
    void aJobGrowsWhileItsTableChanges() {
        assertThat(problemsAfterAGrowth(0)).isEmpty();
    }

    @Test
    void alsoIfTheNewWorkerHasALongHistoryToRead() {
        assertThat(problemsAfterAGrowth(300)).isEmpty();
    }

    @Test
    void aGrowthPrefersASpareThatHasReadIt() {
        StagedLookups job = new StagedLookups(StagedLookups.pricingEvents());
        job.cluster.kafka().grow(INPUT, 2);
        IntStream.range(0, 300).forEach(change -> changeALargeRow(job, change));
        job.start();
        slowDownNewWorkersBefore(300, job);
        job.cluster.addWorker("loading");
        job.pass(2);
        job.cluster.tap((_, ports) -> ports);
        job.cluster.addWorker("loaded");
        job.pass(8);

        job.operator.client().command(new Command.Rescale(2), _ -> {});
        job.pass(10);

        assertThat(job.busyWorkers()).contains("loaded").doesNotContain("loading");
    }

    @Test
    void aWorkerThatStartsAgainSoonGivesResults() {
        assertThat(resultsSoonAfterARestart(0)).isEqualTo(4);
    }

    @Test
    void alsoIfTheTableHasALongHistoryThatNoRangeNeeds() {
        int results = resultsSoonAfterARestart(300);

        KnownBug.expectFailure(
                "UW4b", "results", () -> assertThat(results).as("results").isEqualTo(4));
    }

    @Test
    void aWideJobKeepsUpWithATableThatSeldomChanges() {
        assertThat(secondsBehindInAWideJob(200, Feature.LATEST_LEVEL)).isLessThan(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void alsoWithOneThatChangesAHundredTimesASecond(int level) {
        assertThat(secondsBehindInAWideJob(1, level)).as("seconds behind").isLessThan(2);
    }

    /** A job that is down for a weekend needs the rows of that weekend. */
    @Test
    void theTopicThatIsMadeForATableKeepsItsChangesAsLongAsTheTicksAreKept() {
        Map<String, String> settings = JobTopicSettings.of(Cluster.TOPICS, StagedLookups.pricingEvents())
                .get(ROWS);
        Duration kept = Duration.ofMillis(Long.parseLong(settings.get("min.compaction.lag.ms")));

        assertThat(kept).isGreaterThanOrEqualTo(Duration.ofDays(7));
    }

    /** The price is the first of the rows, which are written within a fifth of a second. */
    private static List<String> problemsAfterRewriting(int rows) {
        StagedLookups job =
                new StagedLookups(StagedLookups.pricing(pipeline -> behindAKeyBy(StagedLookups.events(pipeline))));
        List<String> keys = StagedResults.keys(TABLE_ROWS);
        writeRows(job, keys, "first");
        job.start();
        job.use("key");
        job.passMillis(2);
        job.setThePrice();
        writeRows(job, keys.subList(0, rows), "second");
        job.pass(60);
        assertThat(job.results()).hasSize(4);
        return job.problems();
    }

    private static void writeRows(StagedLookups job, List<String> keys, String value) {
        for (int from = 0; from < keys.size(); from += 1_000) {
            List<Entry> batch = keys.subList(from, from + 1_000).stream()
                    .map(key -> new Entry(TEXT.encode(key), TEXT.encode(value), List.of()))
                    .toList();
            job.only(ROWS).produce(batch, job.nowMillis(), 0);
        }
    }

    /** The table gets 2 MB of changes a second. Slow reads of its earlier changes stand for a history that takes half a minute to read. */
    private static List<String> problemsAfterAGrowth(int earlierChanges) {
        StagedLookups job = new StagedLookups(StagedLookups.pricingEvents());
        job.cluster.kafka().grow(INPUT, 2);
        IntStream.range(0, earlierChanges).forEach(change -> changeALargeRow(job, change));
        job.start();
        slowDownNewWorkersBefore(earlierChanges, job);
        job.cluster.addWorker("new");
        job.world.timeline().after(3 * SECONDS, () -> job.operator.client().command(new Command.Rescale(2), _ -> {}));
        job.rounds(35, () -> {
            List.of(job.keyIn(0, 2), job.keyIn(1, 2)).forEach(job::use);
            IntStream.range(0, 20).forEach(change -> changeALargeRow(job, change));
        });
        job.pass(90);
        assertThat(job.busyWorkers()).hasSize(2);
        StagedLookups.assertNone(job.mispriced(3 + 2 * 35));
        return job.problems();
    }

    private static int resultsSoonAfterARestart(int earlierChanges) {
        StagedLookups job = new StagedLookups(StagedLookups.pricingEvents());
        IntStream.range(0, earlierChanges).forEach(change -> changeALargeRow(job, change));
        job.start();
        slowDownNewWorkersBefore(earlierChanges, job);
        job.cluster.workers().forEach(Machine::kill);
        job.cluster.workers().forEach(job.cluster::boot);
        job.use("key");
        job.pass(15);
        return job.results().size();
    }

    private static void slowDownNewWorkersBefore(int earlierChanges, StagedLookups job) {
        job.cluster.tap((_, ports) -> LogTap.through(ports, (_, method, arguments) -> {
            if (method.getName().equals("read")
                    && arguments[0] instanceof Partition partition
                    && partition.topic().equals(ROWS)
                    && (long) arguments[1] < earlierChanges) {
                ports.loop().schedule(300 * MILLIS, () -> read(ports.log(), arguments));
                return null;
            }
            return method.invoke(ports.log(), arguments);
        }));
    }

    @SuppressWarnings("unchecked")
    private static void read(Log log, Object[] arguments) {
        log.read((Partition) arguments[0], (long) arguments[1], (int) arguments[2], (Consumer<Result<Records>>)
                arguments[3]);
    }

    private static void changeALargeRow(StagedLookups job, int change) {
        byte[] value = change % 2 == 0 ? LARGE_ROW : OTHER_LARGE_ROW;
        job.only(ROWS).produce(List.of(new Entry(TEXT.encode("large"), value, List.of())), job.nowMillis(), 0);
    }

    /** Eight partitions feed 128, with 200 events a second. A table of many partitions makes each step as costly to send as a wider job would. */
    private static long secondsBehindInAWideJob(int stepsBetweenChanges, int level) {
        Job code = StagedLookups.pricing(pipeline -> behindAKeyBy(StagedLookups.timedEvents(pipeline)));
        StagedLookups job = new StagedLookups(code);
        job.cluster.pinFeatureLevel(level);
        job.cluster.kafka().grow(INPUT, 8);
        job.cluster.kafka().grow(Cluster.TOPICS.inputOf(code.stages().getLast()), 128);
        job.cluster.kafka().grow(ROWS, 100);
        job.setThePrice();
        job.startOneWorker();
        List<String> keys = IntStream.range(0, 8)
                .mapToObj(partition -> job.keyIn(partition, 8))
                .toList();
        int perStep = 2;
        int steps = 800;
        for (int step = 0; step < steps; step++) {
            if (step % stepsBetweenChanges == 0) {
                job.setThePrice();
            }
            for (int event = 0; event < perStep; event++) {
                job.use(keys.get((step * perStep + event) % 8));
            }
            job.passMillis(10);
        }
        return (steps * perStep - job.results().size()) / (100 * perStep);
    }

    private static Flow<String, String> behindAKeyBy(Flow<String, String> events) {
        return events.keyBy(event -> "" + Long.parseLong(event) % 9_973, TEXT, TEXT)
                .reduce("last", (_, event) -> event);
    }
}
