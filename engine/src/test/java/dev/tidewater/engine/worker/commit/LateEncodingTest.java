package dev.tidewater.engine.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.CopyingCodec;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.worker.cache.CachedKey;
import dev.tidewater.engine.worker.call.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A hot key's values are stored when the commit is sealed, and nothing but the cost may show it. */
class LateEncodingTest {
    private int encodings;

    /** Mutable, so that a missing copy shows. */
    private final CopyingCodec<StringBuilder> codec = new CopyingCodec<>() {
        @Override
        public byte[] encode(StringBuilder value) {
            encodings++;
            return Codecs.STRING.encode(value.toString());
        }

        @Override
        public StringBuilder decode(byte[] bytes, int offset, int length) {
            return text(Codecs.STRING.decode(bytes, offset, length));
        }

        @Override
        public StringBuilder copy(StringBuilder value) {
            return new StringBuilder(value);
        }

        @Override
        public int maxBytes() {
            return 8;
        }
    };

    private final ValueSpec<StringBuilder> first = new ValueSpec<>("first", codec);
    private final ValueSpec<StringBuilder> second = new ValueSpec<>("second", codec);
    private final Output<String, StringBuilder> upserts = Output.upserts("out", Codecs.STRING, codec);
    private final Output<String, StringBuilder> appends = Output.appends("out", Codecs.STRING, codec);

    private final OneCommit commit = new OneCommit(upserts, appends);
    private final CachedKey key = commit.newKey("k");

    @BeforeEach
    void makeTheKeyHot() {
        event(context -> context.state(first).set(text("0")));
        encodings = 0;
    }

    @Test
    void onlyTheLastOfManyValuesIsStoredAndNoCodecRunsOutsideACall() {
        for (int i = 0; i < 100; i++) {
            event(context -> {
                StringBuilder next = text("" + (Integer.parseInt(read(context, first)) + 1));
                context.state(first).set(next);
                context.emit(upserts, "k", next);
                next.append("junk");
            });
        }

        encodings = 0;
        assertThat(journaled()).isEqualTo(Map.of("first", "100"));
        assertThat(published()).containsExactly("k=100");
        assertThat(encodings).isZero();
        event(context -> assertThat(read(context, first)).isEqualTo("100"));
    }

    @Test
    void aCallThatFailsLeavesTheHeldValueAsItWas() {
        event(context -> context.state(first).set(text("1")));
        Consumer<Context> function = context -> {
            Objects.requireNonNull(context.state(first).get()).append("junk");
            context.state(first).set(text("junk"));
            throw new BadRecordException("changed its mind");
        };

        assertThat(commit.run(key, true, function)).isInstanceOf(Outcome.Rejected.class);
        assertThat(journaled()).isEqualTo(Map.of("first", "1"));
    }

    @Test
    void otherWritesNeitherLoseAHeldValueNorRevertToIt() {
        event(context -> context.state(first).set(text("1")));
        event(context -> context.state(second).set(text("2")));
        event(context -> context.state(second).set(text("3")));
        event(context -> {
            assertThat(context.state(new ValueSpec<>("second", Codecs.STRING)).get())
                    .isEqualTo("3");
            context.state(second).set(text("4"));
            assertThat(read(context, second)).isEqualTo("4");
            context.state(second).clear();
        });

        assertThat(journaled()).isEqualTo(Map.of("first", "1"));
    }

    @Test
    void aHeldUpsertKeepsItsPlaceAmongItsTopicsRecords() {
        event(context -> context.emit(upserts, "a", text("1")));
        event(context -> context.emit(upserts, "b", text("2")));
        event(context -> context.emit(appends, "b", text("3")));
        event(context -> context.emit(upserts, "b", text("4")));

        assertThat(published()).containsExactly("a=1", "b=2", "b=3", "b=4");
    }

    @ParameterizedTest
    @CsvSource({"site, false", "site, true", "a, false", "a, true"})
    void anUpsertNeverPassesARecordThatAnotherKeyWroteUnderTheSameKey(String shared, boolean hot) {
        CachedKey one = commit.newKey("a");
        if (hot) {
            commit.accept(one, context -> context.state(first).set(text("0")));
        }
        commit.accept(one, context -> context.emit(upserts, shared, text("1")));
        commit.accept(commit.newKey("b"), context -> context.emit(upserts, shared, text("2")));
        commit.accept(one, context -> context.emit(upserts, shared, text("3")));

        assertThat(published()).containsExactly(shared + "=1", shared + "=2", shared + "=3");
    }

    @Test
    void anyMixOfKeysLeavesEachOutputKeyInOrderAndOnItsLastValue() {
        Random random = new Random(1);
        List<String> names = List.of("a", "b", "c");
        List<CachedKey> keys = names.stream().map(commit::newKey).toList();
        for (int round = 0; round < 5_000; round++) {
            List<String> emitted = new ArrayList<>();
            List<String> appended = new ArrayList<>();
            for (int event = 0; event < 8; event++) {
                int own = random.nextInt(keys.size());
                commit.accept(keys.get(own), context -> {
                    for (int left = random.nextInt(3); left > 0; left--) {
                        String name = names.get(random.nextInt(8) == 0 ? random.nextInt(names.size()) : own);
                        boolean upsert = random.nextInt(4) > 0;
                        context.emit(upsert ? upserts : appends, name, text("" + emitted.size()));
                        emitted.add(name + "=" + emitted.size());
                        appended.addAll(upsert ? List.of() : List.of(emitted.getLast()));
                    }
                });
            }
            commit.changes.drain();
            List<String> published = published();

            assertThat(published).containsAll(appended).doesNotHaveDuplicates();
            for (String name : names) {
                List<String> wanted =
                        emitted.stream().filter(it -> it.startsWith(name)).toList();
                List<String> found =
                        published.stream().filter(it -> it.startsWith(name)).toList();
                if (!wanted.isEmpty()) {
                    assertThat(found).as("of %s", emitted).endsWith(wanted.getLast());
                    assertThat(wanted).containsSubsequence(found);
                }
            }
        }
    }

    @Test
    void aValueThatBreaksItsCodecsBoundIsStoredAllTheSame() {
        event(context -> context.state(first).set(text("far too long")));

        assertThat(journaled()).isEqualTo(Map.of("first", "far too long"));
    }

    private void event(Consumer<Context> action) {
        commit.accept(key, action);
    }

    private Map<String, String> journaled() {
        Map<String, String> values = new HashMap<>();
        byte[] bytes = commit.changes.drain();
        for (Groups group = new Groups().reset(bytes, 0, bytes.length); group.next(); ) {
            CellReader cell = new CellReader().reset(bytes, group.cellsStart(), group.cellsLength());
            while (cell.next()) {
                values.compute(
                        Codecs.STRING.decode(cell.name(), 0, cell.nameLength() - 1),
                        (_, _) -> cell.isDeletion()
                                ? null
                                : Codecs.STRING.decode(bytes, cell.valueStart(), cell.valueLength()));
            }
        }
        return values;
    }

    private List<String> published() {
        List<String> records = new ArrayList<>();
        for (OutputBatch batch : commit.draft.seal()) {
            for (ByteReader in = new ByteReader(batch.records()); in.remaining() > 0; ) {
                OutputRecords.Entry entry = OutputRecords.read(in);
                records.add(string(entry.key()) + "=" + string(entry.value()));
            }
        }
        return records;
    }

    private static String read(Context context, ValueSpec<StringBuilder> spec) {
        return String.valueOf(context.state(spec).get());
    }

    private static String string(byte[] bytes) {
        return Codecs.STRING.decode(bytes, 0, bytes.length);
    }

    private static StringBuilder text(String text) {
        return new StringBuilder(text);
    }
}
