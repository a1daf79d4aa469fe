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
import dev.tidewater.engine.KnownBug;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row's changes lie in several partitions, and what is made of its table must end on the last. A change is its row's key and its version. */
class StaleRowsInTableOperatorsTest {
    private static final List<String> KEYS = StagedResults.keys(20);
    private static final Output<String, String> LATEST = Output.upserts("latest", TEXT, TEXT);

    enum Operation {
        JOIN,
        TOP_N
    }

    enum Spread {
        BY_A_KEY_BY,
        BY_TWO_SPELLINGS
    }

    @ParameterizedTest
    @CsvSource({"JOIN, BY_A_KEY_BY", "JOIN, BY_TWO_SPELLINGS", "TOP_N, BY_A_KEY_BY", "TOP_N, BY_TWO_SPELLINGS"})
    void aJobThatKeepsUpEndsOnEachRowsLastChange(Operation operation, Spread spread) {
        assertThat(lastVersions(operation, spread, (_, changes) -> changes.run()))
                .containsOnly("2");
    }

    @ParameterizedTest
    @CsvSource({"JOIN, BY_A_KEY_BY", "JOIN, BY_TWO_SPELLINGS", "TOP_N, BY_A_KEY_BY", "TOP_N, BY_TWO_SPELLINGS"})
    void soDoesOneAfterABacklog(Operation operation, Spread spread) {
        Collection<String> versions = lastVersions(operation, spread, StagedResults::whileTheWorkersAreAway);

        KnownBug.expectFailure("OD1c", "\"1\"", () -> assertThat(versions).containsOnly("2"));
    }

    private static Collection<String> lastVersions(
            Operation operation, Spread spread, BiConsumer<StagedResults, Runnable> during) {
        StagedResults job = new StagedResults(jobOf(operation, spread)) {};
        job.cluster.kafka().grow(ROWS, 4);
        job.startOneWorker();
        KEYS.forEach(key -> job.write(INPUT, key, "other side"));
        job.pass(3);
        during.accept(job, () -> {
            for (int version = 1; version <= 2; version++) {
                for (String key : KEYS) {
                    String spelt = version == 1 ? key : key.toUpperCase(Locale.ROOT);
                    job.write(ROWS, spelt, key + " " + version);
                }
                job.pass(3);
            }
        });
        job.pass(10);

        Map<String, String> latest = new TreeMap<>();
        job.valuesIn(LATEST.topic()).forEach(change -> latest.put(word(change, 0), word(change, 1)));
        assertThat(job.problems()).isEmpty();
        assertThat(latest).containsOnlyKeys(KEYS);
        return latest.values();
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
            case JOIN -> rows.join("joined", others, (row, _) -> row, TEXT).to(LATEST);
            case TOP_N ->
                rows.topN("top", 1, row -> word(row, 0), TEXT, _ -> 1L)
                        .map(top -> top.getFirst().getValue())
                        .to(LATEST);
        }
        return pipeline.job();
    }
}
