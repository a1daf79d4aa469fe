package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join whose senders write keys in upper or lower case. A row is a digit, and a result is its event's number followed by the row that it saw, or 0. */
class SpellingsOfARowTest extends StagedCounts {
    private static final String ROWS = "rows";
    private static final int PARTITIONS = 2;
    private static final List<String> LOWER =
            IntStream.range(0, 20).mapToObj(number -> "key" + number).toList();
    private static final List<String> UPPER =
            LOWER.stream().map(key -> key.toUpperCase(Locale.ROOT)).toList();

    SpellingsOfARowTest() {
        super(joining());
        cluster.kafka().grow(ROWS, PARTITIONS);
        cluster.kafka().grow(INPUT, PARTITIONS);
    }

    @Test
    void aJoinLoadsTheNewerRowOfOneSpelling() {
        write(ROWS, LOWER, "1");
        write(ROWS, LOWER, "2");
        startOneWorker();
        write(INPUT, LOWER, "1");

        assertEachKeyGives(12L);
    }

    @Test
    void itAlsoDoesIfTheSenderHasChangedItsSpelling() {
        write(ROWS, LOWER, "1");
        write(ROWS, UPPER, "2");
        startOneWorker();
        write(INPUT, LOWER, "1");

        assertEachKeyGives(12L);
    }

    @Test
    void aRowThatWasDeletedUnderAnotherSpellingStaysDeleted() {
        write(ROWS, LOWER, "1");
        write(ROWS, UPPER, null);
        startOneWorker();
        write(INPUT, LOWER, "1");
        write(ROWS, LOWER, "3");
        write(INPUT, LOWER, "2");

        assertEachKeyGives(10L, 23L);
    }

    @Test
    void oneSpellingKeepsItsOrderWhateverItsTimestamps() {
        write(ROWS, LOWER, "1");
        writeStampedEarly(ROWS, LOWER, "2", 30_000);
        startOneWorker();
        write(INPUT, LOWER, "1");

        assertEachKeyGives(12L);
    }

    @Test
    void aChangeThatWasSeenToArriveLaterWinsWhateverItsTimestamp() {
        startOneWorker();
        write(INPUT, LOWER, "1");
        write(ROWS, LOWER, "1");
        writeStampedEarly(ROWS, UPPER, "2", 30_000);
        write(INPUT, LOWER, "2");

        assertEachKeyGives(10L, 22L);
    }

    @Test
    void soDoesOneThatFollowsAnotherBackdatedChange() {
        startOneWorker();
        write(INPUT, LOWER, "1");
        writeStampedEarly(ROWS, LOWER, "1", 10_000);
        writeStampedEarly(ROWS, UPPER, "2", 30_000);
        write(INPUT, LOWER, "2");

        assertEachKeyGives(10L, 22L);
    }

    @Test
    void aChangeReplacesOneThatWasStampedAhead() {
        startOneWorker();
        write(INPUT, LOWER, "1");
        writeStampedEarly(ROWS, LOWER, "1", -30_000);
        writeStampedEarly(ROWS, UPPER, "2", 0);
        write(INPUT, LOWER, "2");

        assertEachKeyGives(10L, 22L);
    }

    @Test
    void eachEventOfABacklogSeesTheRowOfItsTime() {
        startOneWorker();
        write(INPUT, LOWER, "1");
        cluster.machines().forEach(Machine::kill);
        write(ROWS, LOWER, "2");
        write(INPUT, LOWER, "2");
        write(ROWS, UPPER, "3");
        write(INPUT, LOWER, "3");
        write(ROWS, LOWER, null);
        write(INPUT, LOWER, "4");
        write(ROWS, UPPER, "5");
        write(INPUT, LOWER, "5");
        cluster.machines().forEach(cluster::boot);
        pass(60);

        assertEachKeyGives(10L, 22L, 33L, 40L, 55L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void byArrivalWhatAnEventSeesDoesNotBindTheEarlierEventsOfAnotherSpelling(boolean isGap) {
        startOneWorker();
        write(INPUT, LOWER, "1");
        order(new Remedy.OrderJoin("joined", JoinOrder.ARRIVAL));
        List<Machine> away = List.copyOf(isGap ? cluster.machines() : cluster.workers());
        away.forEach(Machine::kill);
        write(INPUT, UPPER, "2");
        write(ROWS, LOWER, "3");
        write(INPUT, LOWER, "3");
        away.forEach(cluster::boot);
        pass(60);

        assertEachKeyGives(10L, 20L, 33L);
    }

    private void assertEachKeyGives(Long... results) {
        pass(20);
        assertThat(problems()).isEmpty();
        assertThat(counts())
                .containsExactlyInAnyOrderElementsOf(
                        LOWER.stream().flatMap(_ -> List.of(results).stream()).toList());
    }

    private void write(String topic, List<String> keys, @Nullable String value) {
        writeStampedEarly(topic, keys, value, 0);
    }

    private void writeStampedEarly(String topic, List<String> keys, @Nullable String value, long ageMillis) {
        for (String key : keys) {
            Entry record =
                    new Entry(Codecs.STRING.encode(key), value == null ? null : Codecs.STRING.encode(value), List.of());
            cluster.kafka()
                    .partitions(topic)
                    .get(scenario.partitionOf(key, PARTITIONS))
                    .produce(List.of(record), world.timeline().wallMillis() - ageMillis, 0);
        }
        pass(5);
    }

    private static Job joining() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Spellings.ANY_CASE, Codecs.STRING))
                .byKey()
                .join(
                        "joined",
                        pipeline.table(Job.reading(ROWS, Spellings.ANY_CASE, Codecs.STRING)),
                        (event, row) -> Long.parseLong(event + row.orElse("0")))
                .to(COUNTS, _ -> "key");
        return pipeline.job();
    }
}
