package dev.tidewater.api;

import dev.tidewater.api.spi.RecordFormat;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How a {@link RecordCodec} stores the values of one Java type. Its container deals with nulls, and with its kind. */
interface ValueType {
    WireKind kind();

    /** Its name in a {@link RecordFormat}. */
    String label();

    /** Its fields, cases or elements by name, if it has any. */
    default Map<String, ValueType> members() {
        return Map.of();
    }

    /** Writes at least one byte. */
    void write(Object value, ValueWriter out);

    Object read(ValueReader in);

    /** What a field reads as when the bytes lack it. */
    default @Nullable Object absent() {
        return null;
    }

    default void require(WireKind stored) {
        if (stored != kind()) {
            throw new BadRecordException(
                    "it is stored as " + stored.name().toLowerCase(Locale.ROOT) + ", but declared as " + label());
        }
    }
}
