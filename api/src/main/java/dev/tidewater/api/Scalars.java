package dev.tidewater.api;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The JDK's value classes that a {@link RecordCodec} stores. */
final class Scalars {
    static final Scalar<String> STRING =
            new Scalar<>(String.class, WireKind.STRING, (text, out) -> out.writeString(text), ValueReader::readString);

    private static final List<Scalar<?>> ALL = List.of(
            STRING,
            new Scalar<>(byte[].class, WireKind.BYTES, (bytes, out) -> out.writeSized(bytes), ValueReader::readSized),
            sized(
                    Instant.class,
                    WireKind.INSTANT,
                    (time, out) -> writeAll(out, time.getEpochSecond(), time.getNano()),
                    in -> Instant.ofEpochSecond(in.readSigned(), in.readInt())),
            sized(
                    Duration.class,
                    WireKind.DURATION,
                    (span, out) -> writeAll(out, span.getSeconds(), span.getNano()),
                    in -> Duration.ofSeconds(in.readSigned(), in.readInt())),
            sized(
                    Period.class,
                    WireKind.PERIOD,
                    (span, out) -> writeAll(out, span.getYears(), span.getMonths(), span.getDays()),
                    in -> Period.of(in.readInt(), in.readInt(), in.readInt())),
            sized(
                    LocalDate.class,
                    WireKind.LOCAL_DATE,
                    (date, out) -> out.writeSigned(date.toEpochDay()),
                    in -> LocalDate.ofEpochDay(in.readSigned())),
            sized(
                    LocalTime.class,
                    WireKind.LOCAL_TIME,
                    (time, out) -> out.writeSigned(time.toNanoOfDay()),
                    in -> LocalTime.ofNanoOfDay(in.readSigned())),
            sized(LocalDateTime.class, WireKind.LOCAL_DATE_TIME, Scalars::writeLocal, Scalars::readLocal),
            sized(OffsetDateTime.class, WireKind.OFFSET_DATE_TIME, Scalars::writeOffset, Scalars::readOffset),
            sized(
                    ZonedDateTime.class,
                    WireKind.ZONED_DATE_TIME,
                    (time, out) -> {
                        writeOffset(time.toOffsetDateTime(), out);
                        out.writeString(time.getZone().getId());
                    },
                    in -> readOffset(in).atZoneSameInstant(ZoneId.of(in.readString()))),
            new Scalar<>(
                    ZoneId.class,
                    WireKind.ZONE_ID,
                    (zone, out) -> out.writeString(zone.getId()),
                    in -> ZoneId.of(in.readString())),
            sized(
                    YearMonth.class,
                    WireKind.YEAR_MONTH,
                    (month, out) -> writeAll(out, month.getYear(), month.getMonthValue()),
                    in -> YearMonth.of(in.readInt(), in.readInt())),
            new Scalar<>(
                    BigInteger.class,
                    WireKind.BIG_INTEGER,
                    (number, out) -> out.writeSized(number.toByteArray()),
                    in -> new BigInteger(in.readSized())),
            sized(
                    BigDecimal.class,
                    WireKind.BIG_DECIMAL,
                    (number, out) -> {
                        out.writeSized(number.unscaledValue().toByteArray());
                        out.writeSigned(number.scale());
                    },
                    in -> new BigDecimal(new BigInteger(in.readSized()), in.readInt())),
            sized(
                    UUID.class,
                    WireKind.UUID,
                    (id, out) -> {
                        out.writeFixed(id.getMostSignificantBits(), Long.BYTES);
                        out.writeFixed(id.getLeastSignificantBits(), Long.BYTES);
                    },
                    in -> new UUID(in.readFixed(Long.BYTES), in.readFixed(Long.BYTES))));

    record Scalar<T>(Class<T> type, WireKind kind, BiConsumer<T, ValueWriter> writer, Function<ValueReader, T> reader)
            implements ValueType {
        @Override
        public String label() {
            return type.isArray() ? "bytes" : type.getSimpleName();
        }

        @Override
        public void write(Object value, ValueWriter out) {
            writer.accept(type.cast(value), out);
        }

        @Override
        public Object read(ValueReader in) {
            return reader.apply(in);
        }
    }

    private Scalars() {}

    static Optional<? extends ValueType> of(Class<?> type) {
        return ALL.stream().filter(scalar -> scalar.type() == type).findFirst();
    }

    /** Puts a length before the parts of a value, so that a reader can skip it without knowing them. */
    private static <T> Scalar<T> sized(
            Class<T> type, WireKind kind, BiConsumer<T, ValueWriter> writer, Function<ValueReader, T> reader) {
        return new Scalar<>(
                type,
                kind,
                (value, out) -> {
                    ValueWriter parts = out.aside();
                    writer.accept(value, parts);
                    out.writeSized(parts.take());
                },
                in -> {
                    ValueReader parts = in.readPart();
                    T value = reader.apply(parts);
                    parts.requireEnd();
                    return value;
                });
    }

    private static void writeAll(ValueWriter out, long... numbers) {
        for (long number : numbers) {
            out.writeSigned(number);
        }
    }

    private static void writeLocal(LocalDateTime time, ValueWriter out) {
        writeAll(out, time.toEpochSecond(ZoneOffset.UTC), time.get(ChronoField.NANO_OF_SECOND));
    }

    private static LocalDateTime readLocal(ValueReader in) {
        return LocalDateTime.ofEpochSecond(in.readSigned(), in.readInt(), ZoneOffset.UTC);
    }

    private static void writeOffset(OffsetDateTime time, ValueWriter out) {
        writeLocal(time.toLocalDateTime(), out);
        out.writeSigned(time.getOffset().getTotalSeconds());
    }

    private static OffsetDateTime readOffset(ValueReader in) {
        return OffsetDateTime.of(readLocal(in), ZoneOffset.ofTotalSeconds(in.readInt()));
    }
}
