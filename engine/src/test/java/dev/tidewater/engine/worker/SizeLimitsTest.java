package dev.tidewater.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.CopyingCodec;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.KeyPages;
import dev.tidewater.engine.cell.Page;
import dev.tidewater.engine.commit.OutputBuffer;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Layout;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.Memory;
import dev.tidewater.engine.state.RangeCache;
import dev.tidewater.engine.worker.JobCall.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The limit on an event is the same whether or not its key is hot, and the fullest commit fits the journal. */
class SizeLimitsTest {
    private static final int MOST_VALUE_BYTES = 4096;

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
            return MOST_VALUE_BYTES;
        }
    };

    private final ValueSpec<byte[]> value = new ValueSpec<>("value", codec);
    private final Output<String, byte[]> upserts = Output.upserts("out", Codecs.STRING, codec);
    private final Output<String, byte[]> appends = Output.appends("out", Codecs.STRING, Codecs.BYTES);

    private Consumer<Context> function = _ -> {};
    private final Job job = Job.reading("in", Codecs.STRING, Codecs.BYTES)
            .writing(upserts, appends)
            .process((_, _, context) -> function.accept(context));
    private final Layout layout =
            new Layout("test", List.of(new Layout.Input("in", "in", 1, false)), List.of(new Layout.Topic("out", 1)));
    private final JobCall<?, ?> call = new JobCall<>(job, job.stages().getFirst(), layout, () -> 0);
    private final CommitDraft draft = new CommitDraft(job, layout);
    private final RangeCache cache = new RangeCache(new Memory(1 << 30), (_, _, _, _) -> {});
    private final ChangedCells changes = new ChangedCells(cache, draft);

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
        String key = "k".repeat(OutputBuffer.MAX_RECORD_BYTES - 1);

        requireHotAndCold(Outcome.Done.class, context -> context.emit(upserts, key, new byte[1]));
    }

    @Test
    void tooManyLargeWritesFailHotOrCold() {
        requireHotAndCold(Outcome.Failed.class, context -> {
            for (int i = 0; i < 2_100; i++) {
                context.state(value).set(new byte[MOST_VALUE_BYTES]);
            }
        });
    }

    @Test
    void theFullestCommitFitsOneAppend() {
        Consumer<Context> write = context -> context.state(value).set(new byte[MOST_VALUE_BYTES]);
        CachedKey first = key("first");
        accept(first, write);
        while (draft.mayPutOffEncoding(first)) {
            // Held state is the part of a commit that its size does not show until it is sealed.
            CachedKey key = key("k" + draft.bytes());
            accept(key, context -> context.state(value).set(new byte[1]));
            accept(key, write);
        }
        while (draft.bytes() < Settings.MOST_COMMIT_BYTES - 2_000) {
            accept(first, context -> context.emit(appends, "k", new byte[1_000]));
        }
        CachedKey huge = key("k".repeat(2_000_000));
        int records = 90;
        do {
            int count = records--;
            function = write.andThen(context -> {
                for (int i = 0; i < count; i++) {
                    context.emit(appends, "k", new byte[100_000]);
                }
            });
        } while (!(run(huge, false) instanceof Outcome.Done));
        accept(huge, function);

        int groupBytes = changes.drain().length;
        int outputBytes =
                draft.seal().stream().mapToInt(batch -> batch.records().length).sum();
        assertThat(groupBytes + outputBytes).isBetween(14 << 20, 15 << 20);
    }

    private void requireHotAndCold(Class<? extends Outcome> expected, Consumer<Context> action) {
        function = action;
        CachedKey key = key("k");
        assertThat(run(key, false)).as("cold").isInstanceOf(expected);
        assertThat(run(key, true)).as("hot").isInstanceOf(expected);
    }

    private CachedKey key(String name) {
        byte[] bytes = Codecs.STRING.encode(name);
        cache.inherit(new KeyPages(bytes, List.of(new Page(CellNames.FIRST, CellNames.LAST, new byte[0]))));
        return cache.key(bytes);
    }

    private void accept(CachedKey key, Consumer<Context> action) {
        function = action;
        assertThat(run(key, draft.mayPutOffEncoding(key))).isEqualTo(Outcome.DONE);
        int group = changes.add(key, call.writes());
        key.mark(draft.number(), group, draft.addOutputs(call.emitted(), key.upsertPosition(draft.number())));
    }

    private Outcome run(CachedKey key, boolean hot) {
        int[] zero = {0};
        int[] keyLength = {key.bytes().length};
        Records one = new Records(1, key.bytes(), new long[1], new long[1], zero, keyLength, zero, zero, 1, 1);
        return call.run(key, one, 0, Long.MIN_VALUE, hot);
    }
}
