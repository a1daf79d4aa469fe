package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedResults.ROWS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static dev.tidewater.verify.sim.StagedResults.word;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A row's changes lie in several partitions, and what is made of its table must end on the last. A change is its row's key and its version. */
class StaleRowsInTableOperatorsTest {
    private static final List<String> KEYS = StagedResults.keys(20);
    private static final Output<String, String> LATEST = Output.upserts("latest", TEXT, TEXT);

    enum Operation {
        LEFT_OF_A_JOIN,
        RIGHT_OF_A_JOIN,
        REFERRING_ROWS,
        ROWS_REFERRED_TO,
        TOP_N
    }

    enum Spread {
        BY_A_KEY_BY,
        BY_TWO_SPELLINGS
    }

    static Stream<Arguments> shapes() {
        return Arrays.stream(Operation.values())
                .flatMap(operation -> Arrays.stream(Spread.values()).map(spread -> Arguments.of(operation, spread)));
    }

    @ParameterizedTest
    @CsvSource({
        "LEFT_OF_A_JOIN, BY_A_KEY_BY",
        "LEFT_OF_A_JOIN, BY_TWO_SPELLINGS",
        "TOP_N, BY_A_KEY_BY",
        "TOP_N, BY_TWO_SPELLINGS"
    })
    void aJobThatKeepsUpEndsOnEachRowsLastChange(Operation operation, Spread spread) {
        Tables job = new Tables(operation, spread);
        job.start();
        job.changeEachRowTwice(0);

        job.assertEndsOnTheSecondChanges();
    }

    @ParameterizedTest
    @MethodSource("shapes")
    void soDoesOneAfterABacklog(Operation operation, Spread spread) {
        Tables job = new Tables(operation, spread);
        job.start();
        job.whileTheWorkersAreAway(() -> job.changeEachRowTwice(0));

        job.assertEndsOnTheSecondChanges();
    }

    @Test
    void alsoIfTheSecondChangeIsBackdated() {
        Tables job = new Tables(Operation.LEFT_OF_A_JOIN, Spread.BY_A_KEY_BY);
        job.start();
        job.whileTheWorkersAreAway(() -> job.changeEachRowTwice(60_000));

        job.assertEndsOnTheSecondChanges();
    }

    @Test
    void alsoAfterAFirstLoad() {
        Tables job = new Tables(Operation.ROWS_REFERRED_TO, Spread.BY_A_KEY_BY);
        job.changeEachRowTwice(0);
        job.start();

        job.assertEndsOnTheSecondChanges();
    }

    /** The worker stays the same, so its ranges are older than the raise. */
    @Test
    void alsoOnceAJobOfLevelThreeHasBeenRaised() {
        Tables job = new Tables(Operation.TOP_N, Spread.BY_A_KEY_BY);
        job.cluster.pinFeatureLevel(3);
        job.start();
        job.order(new Remedy.RaiseFeatureLevel(Optional.of(4)));
        job.pass(10);
        job.overtakeTheFirstChanges(key -> job.write(ROWS, key.toUpperCase(Locale.ROOT), key + " 2"));

        job.assertEndsOnTheSecondChanges();
    }

    @Test
    void aRowThatIsDeletedUnderAnotherSpellingStaysDeleted() {
        Tables job = new Tables(Operation.LEFT_OF_A_JOIN, Spread.BY_TWO_SPELLINGS);
        job.start();
        job.whileTheWorkersAreAway(() -> {
            KEYS.forEach(key -> job.write(ROWS, key, key + " 1"));
            job.pass(3);
            KEYS.forEach(key -> job.write(ROWS, key.toUpperCase(Locale.ROOT), null));
        });

        assertThat(job.latestVersions()).isEmpty();
    }

    @Test
    void alsoIfItsLastValueIsReadLongAfterItsTombstone() {
        Tables job = new Tables(Operation.LEFT_OF_A_JOIN, Spread.BY_TWO_SPELLINGS);
        job.start();
        job.overtakeTheFirstChanges(key -> job.write(ROWS, key.toUpperCase(Locale.ROOT), null));

        assertThat(job.latestVersions()).isEmpty();
    }

    private static final class Tables extends StagedResults {
        private boolean isFirstPartitionSlow;

        Tables(Operation operation, Spread spread) {
            super(jobOf(operation, spread));
            cluster.kafka().grow(ROWS, 4);
            cluster.tap((_, ports) -> LogTap.through(ports, (_, method, arguments) -> {
                if (method.getName().equals("readOn")
                        && isFirstPartitionSlow
                        && arguments[0] instanceof Partition partition
                        && partition.topic().equals(ROWS)
                        && partition.index() == 0) {
                    failLater(ports, arguments);
                    return null;
                }
                return method.invoke(ports.log(), arguments);
            }));
        }

        @SuppressWarnings("unchecked")
        private static void failLater(Ports ports, Object[] arguments) {
            Consumer<Result<Records>> then = (Consumer<Result<Records>>) arguments[arguments.length - 1];
            ports.loop()
                    .schedule(
                            Duration.ofMillis(100),
                            () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, "it is slow")));
        }

        void start() {
            startOneWorker();
            KEYS.forEach(key -> write(INPUT, key, key + " other"));
            pass(3);
        }

        void changeEachRowTwice(long secondsAgeMillis) {
            KEYS.forEach(key -> write(ROWS, key, key + " 1"));
            pass(3);
            for (String key : KEYS) {
                String spelt = key.toUpperCase(Locale.ROOT);
                write(partitionOf(ROWS, spelt), spelt, key + " 2", nowMillis() - secondsAgeMillis);
            }
            pass(3);
        }

        /** One partition cannot be read for a while, so some rows' second changes come long before their first. */
        void overtakeTheFirstChanges(Consumer<String> secondChange) {
            isFirstPartitionSlow = true;
            // The read that is under way must end first.
            pass(3);
            KEYS.forEach(key -> write(ROWS, key, key + " 1"));
            pass(2);
            KEYS.forEach(secondChange);
            pass(20);
            isFirstPartitionSlow = false;
            pass(20);
        }

        void assertEndsOnTheSecondChanges() {
            Map<String, String> latest = latestVersions();
            assertThat(latest).containsOnlyKeys(KEYS);
            assertThat(latest.values()).containsOnly("2");
        }

        Map<String, String> latestVersions() {
            pass(10);
            Map<String, String> latest = new TreeMap<>();
            cluster.kafka()
                    .partitions(LATEST.topic())
                    .forEach(partition -> partition.showRecords((_, record) -> {
                        String key = TEXT.decode(record.key(), 0, record.key().length)
                                .toLowerCase(Locale.ROOT);
                        byte[] row = record.value();
                        latest.compute(key, (_, _) -> row == null ? null : word(TEXT.decode(row, 0, row.length), 1));
                    }));
            assertThat(problems()).isEmpty();
            return latest;
        }
    }

    /** Each row is a group of its own in the ranking. */
    private static Job jobOf(Operation operation, Spread spread) {
        Pipeline pipeline = new Pipeline();
        Codec<String> keys = spread == Spread.BY_A_KEY_BY ? TEXT : Spellings.ANY_CASE;
        Table<String, String> rows = switch (spread) {
            case BY_A_KEY_BY ->
                pipeline.from(Job.reading(ROWS, keys, TEXT))
                        .keyBy(change -> word(change, 0), TEXT, TEXT)
                        .asTable();
            case BY_TWO_SPELLINGS -> pipeline.table(Job.reading(ROWS, keys, TEXT));
        };
        Table<String, String> others = pipeline.table(Job.reading(INPUT, keys, TEXT));
        switch (operation) {
            case LEFT_OF_A_JOIN ->
                rows.join("joined", others, (row, _) -> row, TEXT).to(LATEST);
            case RIGHT_OF_A_JOIN ->
                others.join("joined", rows, (_, row) -> row, TEXT).to(LATEST);
            case REFERRING_ROWS ->
                rows.join("joined", others, row -> word(row, 0), (row, _) -> row, TEXT)
                        .to(LATEST);
            case ROWS_REFERRED_TO ->
                others.join("joined", rows, other -> word(other, 0), (_, row) -> row, TEXT)
                        .to(LATEST);
            case TOP_N ->
                rows.topN("top", 1, row -> word(row, 0), TEXT, _ -> 1L)
                        .map(top -> top.getFirst().getValue())
                        .to(LATEST);
        }
        return pipeline.job();
    }
}
