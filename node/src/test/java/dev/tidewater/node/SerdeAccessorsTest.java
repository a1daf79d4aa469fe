package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codec;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.serde.SerdeCodec;
import java.time.DayOfWeek;
import java.util.AbstractSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class SerdeAccessorsTest {
    /** Its copy stands for one by {@code Set.copyOf}, whose order depends on the JVM and not on the original's. */
    record Shift(Set<DayOfWeek> days) {
        @Override
        public Set<DayOfWeek> days() {
            List<DayOfWeek> order =
                    days.stream().sorted(Comparator.reverseOrder()).toList();
            return new AbstractSet<>() {
                @Override
                public Iterator<DayOfWeek> iterator() {
                    return order.iterator();
                }

                @Override
                public int size() {
                    return order.size();
                }
            };
        }
    }

    @Test
    void aKeyWaitsIfItsAccessorCopiesEnumsAndItsSerdeDoesNotSort() {
        Shift key = new Shift(new HashSet<>(List.of(DayOfWeek.MONDAY, DayOfWeek.FRIDAY)));
        Codec<Shift> keys = SerdeCodec.of(
                        Serdes.<Shift>serdeFrom(
                                (_, shift) -> shift.days().toString().getBytes(UTF_8), (_, _) -> key),
                        "in")
                .forKeys();

        KnownBug.expectFailure(
                "FT3",
                "to raise a throwable",
                () -> assertThatThrownBy(() -> keys.encode(key)).hasMessageContaining("differs in each JVM"));
    }
}
