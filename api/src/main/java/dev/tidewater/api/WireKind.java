package dev.tidewater.api;

/** What a value in a {@link RecordCodec}'s bytes is. Its kind tells a reader how to skip it, and that a type has changed. */
enum WireKind {
    // The ordinals are stored. Add kinds only at the end. The first fourteen after NULL fit in a field's tag.
    NULL(Shape.NOTHING),
    INTEGER(Shape.VARINT),
    BOOLEAN(Shape.VARINT),
    DOUBLE(Shape.EIGHT_BYTES),
    FLOAT(Shape.FOUR_BYTES),
    STRING(Shape.SIZED),
    BYTES(Shape.SIZED),
    ENUM(Shape.SIZED),
    RECORD(Shape.FIELDS),
    CASE(Shape.NAME_AND_FIELDS),
    LIST(Shape.COLUMN),
    SET(Shape.COLUMN),
    MAP(Shape.TWO_COLUMNS),
    OPTIONAL(Shape.COLUMN),
    INSTANT(Shape.SIZED),
    CHAR(Shape.VARINT),
    DURATION(Shape.SIZED),
    PERIOD(Shape.SIZED),
    LOCAL_DATE(Shape.SIZED),
    LOCAL_TIME(Shape.SIZED),
    LOCAL_DATE_TIME(Shape.SIZED),
    OFFSET_DATE_TIME(Shape.SIZED),
    ZONED_DATE_TIME(Shape.SIZED),
    ZONE_ID(Shape.SIZED),
    YEAR_MONTH(Shape.SIZED),
    BIG_INTEGER(Shape.SIZED),
    BIG_DECIMAL(Shape.SIZED),
    UUID(Shape.SIZED);

    /** All that is needed to find a value's end. */
    enum Shape {
        NOTHING,
        VARINT,
        FOUR_BYTES,
        EIGHT_BYTES,
        SIZED,
        FIELDS,
        NAME_AND_FIELDS,
        COLUMN,
        TWO_COLUMNS
    }

    private static final WireKind[] ALL = values();

    final Shape shape;

    WireKind(Shape shape) {
        this.shape = shape;
    }

    @SuppressWarnings("EnumOrdinal")
    int code() {
        return ordinal();
    }

    static WireKind of(int code) {
        if (code >= ALL.length) {
            throw new BadRecordException("no kind of value has the code " + code);
        }
        return ALL[code];
    }
}
