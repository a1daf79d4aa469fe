package dev.tidewater.api;

import org.jspecify.annotations.Nullable;

/**
 * What comes before a field's value: two bytes, with four bits for its {@link WireKind} and twelve for a hash of its name. A
 * kind that needs more follows in a third byte. Where two fields of one record have the same hash, the name comes first.
 *
 * <p>An instance is a cursor over the tags of one record.
 */
final class FieldTag {
    /** Follows a record's last field. */
    static final int END = 0;

    private static final int NAME_FOLLOWS = 1;
    private static final int KIND_FOLLOWS = 15;

    int hash;
    WireKind kind = WireKind.NULL;

    @Nullable
    String name;

    static void write(@Nullable String name, int hash, WireKind kind, ValueWriter out) {
        if (name != null) {
            out.writeByte(NAME_FOLLOWS);
            out.writeString(name);
        }
        int nibble = kind == WireKind.NULL ? KIND_FOLLOWS : Math.min(kind.code(), KIND_FOLLOWS);
        out.writeByte(nibble << 4 | hash >>> 8);
        out.writeByte(hash);
        if (nibble == KIND_FOLLOWS) {
            out.writeByte(kind.code());
        }
    }

    /** Reads the next tag, or returns false at the record's end. */
    boolean next(ValueReader in) {
        int first = in.isAtEndOfOutermost() ? END : in.readByte();
        if (first == END) {
            return false;
        }
        name = null;
        if (first == NAME_FOLLOWS) {
            name = in.readString();
            first = in.readByte();
        }
        int nibble = first >>> 4;
        if (nibble == 0) {
            throw new BadRecordException("no field starts with the byte " + first);
        }
        hash = (first & 0xF) << 8 | in.readByte();
        kind = WireKind.of(nibble == KIND_FOLLOWS ? in.readByte() : nibble);
        return true;
    }
}
