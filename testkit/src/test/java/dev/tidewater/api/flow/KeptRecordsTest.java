package dev.tidewater.api.flow;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.codecs.JsonCodec;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class KeptRecordsTest {
    record First(String meter, int amount) {}

    record Wider(String meter, int amount, long extra) {}

    record Fewer(String meter) {}

    record Other(String meter, String amount) {}

    private static class Named {
        private final String name;

        Named(String name) {
            this.name = name;
        }

        @Override
        public String toString() {
            return name;
        }
    }

    private static final class Account extends Named {
        private final List<Object> name = new ArrayList<>();

        Account(String name, Object... parts) {
            super(name);
            this.name.addAll(List.of(parts));
        }

        @Override
        public String toString() {
            return super.toString() + name;
        }
    }

    private record Child(Account parent) {}

    private static final First FIRST = new First("m", 7);
    private static final Aggregate<Object, String> TEXT =
            Aggregate.of(Codecs.STRING, () -> "", (all, next) -> all + next);
    private static final Aggregate<Object, Long> COUNT = Aggregate.count();

    private final KeptRecords<Object, String> copies = new KeptRecords<>(null, TEXT);

    @Test
    void aRecordWithNoCodecIsCopiedWithAllItsParts() {
        Object record = new Account(
                "ann",
                Optional.of(FIRST),
                Optional.empty(),
                Map.of(FIRST, List.of(DayOfWeek.MONDAY)),
                new Either.Left<>(new BigDecimal("1.50")),
                Instant.EPOCH);

        assertThat(copies.write(record, record.toString(), 1)
                        .flatMap(bytes -> copies.read(bytes, record.toString()))
                        .map(Object::toString))
                .contains(record.toString());
    }

    @Test
    void aLambdaAThreadAndACycleAreNot() {
        KeptRecords<Object, Long> counted = new KeptRecords<>(null, COUNT);
        Runnable lambda = () -> {};
        Account parent = new Account("ann");
        parent.name.add(new Child(parent));

        assertThat(List.of(new Account("ann", lambda), Thread.currentThread(), parent))
                .map(record -> counted.write(record, 1L, 1))
                .containsOnly(Optional.empty());
    }

    @Test
    void theCopiesInAllOfARecordsWindowsShareOneLimit() {
        String record = "x".repeat(100_000);

        assertThat(copies.write(record, record, 10)).isPresent();
        assertThat(copies.write(record, record, 11)).isEmpty();
    }

    @Test
    void aCopyIsReadByALaterClassOnlyIfThatHasAllItsFields() {
        assertThat(copyAs("Wider")).contains(new Wider("m", 7, 0));
        assertThat(copyAs("Fewer")).isEmpty();
        assertThat(copyAs("Other")).isEmpty();
        assertThat(copyAs("Gone_")).isEmpty();
    }

    @Test
    void aLaterCodecIsGivenOnlyWhatItCanRead() {
        assertThat(readBy(Codecs.record(First.class), Codecs.record(Wider.class)))
                .contains(new Wider("m", 7, 0));
        assertThat(readBy(Codecs.record(First.class), JsonCodec.of(First.class)))
                .isEmpty();
        assertThat(readBy(JsonCodec.of(First.class), JsonCodec.of(First.class))).contains(FIRST);
        assertThat(readBy(JsonCodec.of(First.class), JsonCodec.of(Other.class))).isEmpty();
    }

    @Test
    void itMayLackAFieldOnlyIfThatDidNotCount() {
        byte[] bytes = new KeptRecords<>(Codecs.record(First.class), TEXT)
                .write(FIRST, FIRST.toString(), 1)
                .orElseThrow();

        assertThat(new KeptRecords<>(Codecs.record(Fewer.class), TEXT).read(bytes, FIRST.toString()))
                .isEmpty();
        assertThat(readBy(Codecs.record(First.class), Codecs.record(Fewer.class)))
                .contains(new Fewer("m"));
    }

    /** @param later the name of the class as an upgrade has left it, which is as long as the first */
    private Optional<Object> copyAs(String later) {
        String bytes = new String(copies.write(FIRST, FIRST.toString(), 1).orElseThrow(), ISO_8859_1);
        return copies.read(bytes.replace("$First", "$" + later).getBytes(ISO_8859_1), FIRST.toString());
    }

    private static <T> Optional<T> readBy(Codec<First> writer, Codec<T> reader) {
        return new KeptRecords<>(writer, COUNT)
                .write(FIRST, 1L, 1)
                .flatMap(bytes -> new KeptRecords<>(reader, COUNT).read(bytes, 1L));
    }
}
