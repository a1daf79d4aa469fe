package dev.tidewater.engine.wire;

/**
 * The layouts that a value can have, which is all that a reader needs in order to skip a field. A field starts with a
 * tag: a varint of {@code number << 3 | code}.
 */
public enum WireType {
    /** A number, a boolean or an enum constant. */
    VARINT(1),
    /** A length, then that many bytes. */
    BYTES(2),
    /** Fields, then {@link #END}. A length in front would mean moving or measuring each payload once for each level. */
    RECORD(3),
    /** The number of a case, then its record. */
    CHOICE(4),
    /** A tag whose number is the count and whose code is the elements', then the elements. */
    LIST(5);

    /** The tag that ends a record. */
    public static final int END = 0;

    private static final int CODE_BITS = 3;
    private static final int MAX_SKIPPED_DEPTH = 64;
    private static final WireType[] ALL = values();

    private final int code;

    WireType(int code) {
        this.code = code;
    }

    public long tag(int number) {
        return (long) number << CODE_BITS | code;
    }

    static int numberOf(int tag) {
        return tag >>> CODE_BITS;
    }

    static WireType of(int tag) {
        int code = tag & ((1 << CODE_BITS) - 1);
        for (WireType type : ALL) {
            if (type.code == code) {
                return type;
            }
        }
        throw new MalformedException("no wire type has the code " + code);
    }

    void skip(ByteReader in) {
        skip(in, 0);
    }

    private void skip(ByteReader in, int depth) {
        if (depth > MAX_SKIPPED_DEPTH) {
            throw new MalformedException("an unknown field is nested more than " + MAX_SKIPPED_DEPTH + " deep");
        }
        switch (this) {
            case VARINT -> in.readVarLong();
            case BYTES -> in.skip(in.readVarInt());
            case RECORD -> {
                for (int tag = in.readVarInt(); tag != END; tag = in.readVarInt()) {
                    of(tag).skip(in, depth + 1);
                }
            }
            case CHOICE -> {
                in.readVarInt();
                RECORD.skip(in, depth);
            }
            case LIST -> {
                int tag = in.readVarInt();
                WireType element = of(tag);
                for (int i = 0; i < numberOf(tag); i++) {
                    element.skip(in, depth + 1);
                }
            }
        }
    }
}
