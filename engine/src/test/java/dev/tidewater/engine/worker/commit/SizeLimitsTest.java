package dev.tidewater.engine.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.CopyingCodec;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.protocol.OutputLimits;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.worker.cache.CachedKey;
import dev.tidewater.engine.worker.call.Outcome;
import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The limit on an event is the same whether or not its key is hot, and the fullest commit fits the journal. */
class SizeLimitsTest {
    private static final int MAX_VALUE_BYTES = 4096;

    private final CopyingCodec<byte[]> codec = new CopyingCodec<>() {
        @Override
        public byte[] encode(byte[] value) {
            return value;
        }

        @Override
        public byte[] decode(byte[] bytes, int offset, int length) {
            return Arrays.copyOfRange(bytes, offset, offset + length);
        }

        @Override
        public byte[] copy(byte[] value) {
            return value.clone();
        }

        @Override
        public int maxBytes() {
            return MAX_VALUE_BYTES;
        }
    };

    private final ValueSpec<byte[]> value = new ValueSpec<>("value", codec);
    private final Output<String, byte[]> upserts = Output.upserts("out", Codecs.STRING, codec);
    private final Output<String, byte[]> appends = Output.appends("out", Codecs.STRING, Codecs.BYTES);

    private final OneCommit commit = new OneCommit(upserts, appends);

    @Test
    void manyTinyUpsertsPassHotOrCold() {
        requireHotAndCold(Outcome.Done.class, context -> {
            for (int i = 0; i < 2_100; i++) {
                context.emit(upserts, "k" + i, new byte[1]);
            }
        });
    }

    @Test
    void aTinyUpsertWithAHugeKeyPassesHotOrCold() {
        String key = "k".repeat(OutputLimits.MAX_RECORD_BYTES - 1);

        requireHotAndCold(Outcome.Done.class, context -> context.emit(upserts, key, new byte[1]));
    }

    @Test
    void aRecordThatItsTopicWouldRefuseFailsItsCallHotOrCold() {
        commit.topicLimit = 1_000;

        requireHotAndCold(Outcome.Done.class, context -> context.emit(upserts, "k", new byte[999]));
        requireHotAndCold(Outcome.Failed.class, context -> context.emit(upserts, "k", new byte[1_000]));
        requireHotAndCold(Outcome.Failed.class, context -> context.emit(appends, "k", new byte[1_000]));
    }

    @Test
    void anEventWhoseOwnKeyFitsNoOutputOrCommitIsABadRecord() {
        String name = "k".repeat(2_200_000);
        CachedKey large = commit.newKey(name);
        CachedKey larger = commit.newKey("k".repeat(9_000_000));
        Consumer<Context> emit = context -> context.emit(upserts, name, new byte[1]);
        Consumer<Context> write = context -> context.state(value).set(new byte[1]);

        for (boolean hot : new boolean[] {false, true}) {
            assertThat(commit.run(large, hot, emit)).isInstanceOf(Outcome.Rejected.class);
            assertThat(commit.run(large, hot, write)).isInstanceOf(Outcome.Done.class);
            assertThat(commit.run(larger, hot, write)).isInstanceOf(Outcome.Rejected.class);
        }
        requireHotAndCold(Outcome.Failed.class, emit);
    }

    @Test
    void tooManyLargeWritesFailHotOrCold() {
        requireHotAndCold(Outcome.Failed.class, context -> {
            for (int i = 0; i < 2_100; i++) {
                context.state(value).set(new byte[MAX_VALUE_BYTES]);
            }
        });
    }

    @Test
    void theFullestCommitFitsOneAppend() {
        Consumer<Context> write = context -> context.state(value).set(new byte[MAX_VALUE_BYTES]);
        CachedKey first = commit.newKey("first");
        commit.accept(first, write);
        while (commit.changes.mayPutOffEncoding(first)) {
            // Held state is the part of a commit that its size does not show until it is sealed.
            CachedKey key = commit.newKey("k" + commit.draft.bytes());
            commit.accept(key, context -> context.state(value).set(new byte[1]));
            commit.accept(key, write);
        }
        while (commit.draft.bytes() < Settings.MAX_COMMIT_BYTES - 2_000) {
            commit.accept(first, context -> context.emit(appends, "k", new byte[1_000]));
        }
        CachedKey huge = commit.newKey("k".repeat(2_000_000));
        int records = 90;
        Consumer<Context> function;
        do {
            int count = records--;
            function = write.andThen(context -> {
                for (int i = 0; i < count; i++) {
                    context.emit(appends, "k", new byte[100_000]);
                }
            });
        } while (!(commit.run(huge, false, function) instanceof Outcome.Done));
        commit.accept(huge, function);

        int groupBytes = commit.changes.drain().length;
        int outputBytes = commit.draft.seal().stream()
                .mapToInt(batch -> batch.records().length)
                .sum();
        assertThat(groupBytes + outputBytes).isBetween(14 << 20, 15 << 20);
    }

    private void requireHotAndCold(Class<? extends Outcome> expected, Consumer<Context> action) {
        CachedKey key = commit.newKey("k");
        assertThat(commit.run(key, false, action)).as("cold").isInstanceOf(expected);
        assertThat(commit.run(key, true, action)).as("hot").isInstanceOf(expected);
    }
}
