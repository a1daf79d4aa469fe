package dev.tidewater.engine.protocol;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.wire.Case;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.WireFormat;
import java.util.HexFormat;
import java.util.Optional;

/**
 * An operator's change of one value, or one entry of a map, of one key. However often it is sent, it has one {@link Verdict}.
 *
 * @param id no two changes that are made to a key have the same
 * @param state its author's name for it
 * @param at the entry's key; empty for a value
 * @param version that of the cell as it was read
 * @param value empty to delete it
 * @param writer how the value is encoded, since in the middle of an upgrade the owner's code may be another
 */
public record Mend(
        @Field(1) String stage,
        @Field(2) byte[] key,
        @Field(3) String id,
        @Field(4) String reason,
        @Field(5) String state,
        @Field(6) Optional<byte[]> at,
        @Field(7) String version,
        @Field(8) Optional<byte[]> value,
        @Field(9) JobSchema.Formats writer) {
    /** The version of what does not exist, or has expired. */
    public static final String NONE = "none";

    /** Begins the reason for declining what would be declined again. */
    public static final String REFUSED = "cannot mend: ";

    /** Also the most that an audit record keeps of the value before. */
    public static final int MAX_VALUE_BYTES = 64 << 10;

    private static final int MAX_REASON_CHARS = 1000;

    /** What became of it. */
    public enum Verdict {
        @Case(1)
        MADE,
        /** An earlier copy of the request was made. */
        @Case(2)
        MADE_BEFORE,
        /** The cell no longer had the version. */
        @Case(3)
        OUTDATED,
        @Case(4)
        REFUSED;

        public boolean isMade() {
            return this == MADE || this == MADE_BEFORE;
        }
    }

    /** @param why empty if it was made */
    public record Answer(
            @Field(1) Verdict verdict, @Field(2) String why) {
        /** For the key's receipts. */
        public static final WireFormat<Answer> FORMAT = new WireFormat<>(Answer.class, 1);
    }

    /**
     * The audit record of one that was made. Values have no stamp of a time to live.
     *
     * @param before empty if the version was {@link #NONE}, or the value was too large to keep
     * @param offset of the next event that the key's range would process
     */
    public record Audit(
            @Field(1) String id,
            @Field(2) String reason,
            @Field(3) long millis,
            @Field(4) long offset,
            @Field(5) String state,
            @Field(6) Optional<byte[]> at,
            @Field(7) String version,
            @Field(8) Optional<byte[]> before,
            @Field(9) Optional<byte[]> after) {
        public static final WireFormat<Audit> FORMAT = new WireFormat<>(Audit.class, 1);
    }

    /** Of a cell's value as it is stored. It is the same in every epoch, and again if the value changes back. */
    public static String versionOf(byte[] bytes, int start, int length) {
        return HexFormat.of().toHexDigits(Hashing.xxh3_64().hashBytesToLong(bytes, start, length));
    }

    /** What is wrong with the request itself, whatever the key's state is. */
    public Optional<String> flaw() {
        if (!id.matches("[\\w.:/#-]{1,100}")) {
            return Optional.of("the id must be 1 to 100 letters, digits or any of _ . : / # -, not '" + id + "'");
        }
        if (reason.isBlank() || reason.length() > MAX_REASON_CHARS) {
            return Optional.of("give a reason of 1 to " + MAX_REASON_CHARS + " characters");
        }
        if (!version.matches(NONE + "|[0-9a-f]{16}")) {
            return Optional.of("'" + version
                    + "' is no version; give the one that 'get --versions' shows, or none for what does not exist");
        }
        return value.filter(bytes -> bytes.length > MAX_VALUE_BYTES)
                .map(_ -> "the value has more than " + MAX_VALUE_BYTES + " bytes");
    }

    /** Tells a copy of this request from another with its id. */
    public long fingerprint() {
        return Hashing.xxh3_64()
                .hashStream()
                .putString(state)
                .putOptional(at, (bytes, sink) -> sink.putByteArray(bytes))
                .putString(version)
                .putOptional(value, (bytes, sink) -> sink.putByteArray(bytes))
                .getAsLong();
    }
}
