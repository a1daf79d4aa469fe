package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A new job loads a table whose sender has changed each row from 1 to 2. A result is the row that its event saw. */
class SpellingsOfARowTest extends StagedCounts {
    private static final String ROWS = "rows";
    private static final int PARTITIONS = 2;
    private static final List<String> KEYS =
            IntStream.range(0, 20).mapToObj(number -> "key" + number).toList();

    SpellingsOfARowTest() {
        super(joining());
        cluster.kafka().grow(ROWS, PARTITIONS);
    }

    @Test
    void aJoinLoadsTheNewerRowOfOneSpelling() {
        assertThat(rowsAfterChangesOf(KEYS)).hasSameSizeAs(KEYS).containsOnly(2L);
    }

    @Test
    void itAlsoDoesIfTheSenderHasChangedItsSpelling() {
        List<Long> rows = rowsAfterChangesOf(
                KEYS.stream().map(key -> key.toUpperCase(Locale.ROOT)).toList());

        assertThat(rows).hasSameSizeAs(KEYS);
        KnownBug.expectFailure("CL16", "1L", () -> assertThat(rows).containsOnly(2L));
    }

    private List<Long> rowsAfterChangesOf(List<String> laterSpellings) {
        KEYS.forEach(key -> write(key, "1"));
        pass(60);
        laterSpellings.forEach(key -> write(key, "2"));
        pass(60);
        startOneWorker();
        KEYS.forEach(key -> send(key, "use"));
        pass(20);
        assertThat(problems()).isEmpty();
        return counts();
    }

    private void write(String key, String row) {
        Entry record = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(row), List.of());
        cluster.kafka()
                .partitions(ROWS)
                .get(scenario.partitionOf(key, PARTITIONS))
                .produce(List.of(record), world.timeline().wallMillis(), 0);
    }

    private static Job joining() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Spellings.ANY_CASE, Codecs.STRING))
                .byKey()
                .join(
                        "joined",
                        pipeline.table(Job.reading(ROWS, Spellings.ANY_CASE, Codecs.STRING)),
                        (_, row) -> row.map(Long::parseLong).orElse(0L))
                .to(COUNTS, _ -> "key");
        return pipeline.job();
    }
}
