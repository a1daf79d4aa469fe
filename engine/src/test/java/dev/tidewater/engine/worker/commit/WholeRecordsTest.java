package dev.tidewater.engine.worker.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.worker.cache.CachedKey;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Records that are more than a key and a value, among upserts that replace each other within a commit. */
class WholeRecordsTest {
    private static final Output<String, String> LATEST = Output.upserts("out", Codecs.STRING, Codecs.STRING);

    @Test
    void anUpsertWithAnIdIsReplacedOnlyByAValueOfItsOwnLength() {
        Output<String, String> output = LATEST.withIds();
        for (int length = 1; length < 60; length++) {
            OneCommit commit = new OneCommit(output);
            CachedKey key = commit.newKey("key");
            String second = "b".repeat(length);

            commit.accept(key, context -> context.emit(output, "key", "a"));
            commit.accept(key, context -> context.emit(output, "key", second));

            assertThat(sealed(commit))
                    .allMatch(record -> record.headers().size() == 1)
                    .extracting(WholeRecordsTest::valueOf)
                    .isEqualTo(length == 1 ? List.of(second) : List.of("a", second));
        }
    }

    @Test
    void anUpsertDoesNotPassATombstoneThatAnotherKeysEventWroteForIt() {
        OneCommit commit = new OneCommit(LATEST);
        CachedKey key = commit.newKey("key");

        commit.accept(key, context -> context.emit(LATEST, "key", "a"));
        commit.accept(commit.newKey("other"), context -> context.emit(LATEST, OutputRecord.tombstone("key")));
        commit.accept(key, context -> context.emit(LATEST, "key", "b"));

        assertThat(sealed(commit)).extracting(WholeRecordsTest::valueOf).containsExactly("a", "tombstone", "b");
    }

    @Test
    void jobsOnTwoKafkasGiveDifferentIdsAlthoughTheirProducerIdsAreEqual() {
        assertThat(firstIdOf("bills-on-one-kafka")).isNotEqualTo(firstIdOf("bills-on-another"));
    }

    private static String firstIdOf(String instance) {
        Output<String, String> output = LATEST.withIds();
        OneCommit commit = new OneCommit(instance, output);
        commit.accept(commit.newKey("key"), context -> context.emit(output, "key", "a"));
        return sealed(commit).getFirst().headers().getLast().text();
    }

    private static String valueOf(Entry record) {
        return record.value() == null ? "tombstone" : new String(record.value(), UTF_8);
    }

    private static List<Entry> sealed(OneCommit commit) {
        OutputBatch batch = commit.draft.seal().getFirst();
        ByteReader in = new ByteReader(batch.records());
        return Stream.generate(() -> OutputRecords.read(in))
                .limit(batch.count())
                .toList();
    }
}
