package dev.tidewater.engine.wire;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * A versioned, checksummed encoding of one tree of records: {@code version, body, CRC32C}. The body knows components by
 * their {@link Field} numbers, and cases by their {@link Case} numbers, so both can be added under the same version.
 * The version is for a change that an older reader must refuse rather than skip. A {@linkplain #leveled leveled} format adds
 * the job's feature level to it, so that a build refuses all that was stored at a level which it does not support. Thread-safe.
 */
public final class WireFormat<T> {
    /** Rewrites the body of an earlier version as one of this version. */
    public interface Upgrade {
        void rewrite(ByteReader in, ByteWriter out);
    }

    private enum Kind {
        STORED,
        LEVELED,
        SENT
    }

    private static final String RUN_LATER_RELEASE = "A later release of Tidewater wrote it, so run that release";

    private final Class<T> type;
    private final int version;
    private final Shape shape;
    private final Map<Integer, Upgrade> upgrades;
    private final Kind kind;

    public WireFormat(Class<T> type, int version) {
        this(type, version, Map.of());
    }

    /** @param upgrades by the earlier version that each reads; any other version is refused */
    public WireFormat(Class<T> type, int version, Map<Integer, Upgrade> upgrades) {
        this(type, version, upgrades, Kind.STORED);
    }

    private WireFormat(Class<T> type, int version, Map<Integer, Upgrade> upgrades, Kind kind) {
        this.kind = kind;
        this.upgrades = upgrades;
        this.type = type;
        this.version = version;
        this.shape = Shape.of(type);
    }

    /** A format that has this version at level 0, and one more at each later level. Every later build reads them all. */
    public static <T> WireFormat<T> leveled(Class<T> type, int version, Map<Integer, Upgrade> upgrades) {
        return new WireFormat<>(type, version, upgrades, Kind.LEVELED);
    }

    /** A format that only passes between running nodes. */
    public static <T> WireFormat<T> sent(Class<T> type, int version) {
        return new WireFormat<>(type, version, Map.of(), Kind.SENT);
    }

    public byte[] encode(T value) {
        return encode(value, 0);
    }

    /** Encodes a value that is known to hold about {@code payloadBytes}, without growing a buffer step by step. */
    public byte[] encode(T value, int payloadBytes) {
        return encodeAt(0, value, payloadBytes);
    }

    /** Encodes a value of a leveled format, which may use the features of this level. */
    public byte[] encodeAt(int featureLevel, T value) {
        return encodeAt(featureLevel, value, 0);
    }

    public byte[] encodeAt(int featureLevel, T value, int payloadBytes) {
        ByteWriter out = new ByteWriter(payloadBytes + 512);
        out.writeByte(version + featureLevel);
        shape.write(value, out);
        return out.writeInt(checksum(out.array(), 0, out.size())).toArray();
    }

    public T decode(byte[] bytes) {
        return decode(bytes, 0, bytes.length);
    }

    public T decode(byte[] bytes, int offset, int length) {
        return decodeIfOurs(bytes, offset, length)
                .orElseThrow(() -> new MalformedException("the checksum of a " + type.getSimpleName() + " is wrong"));
    }

    /** Whether bytes begin like one case of a sealed type, in this version. Nothing else of them is read or checked. */
    public boolean beginsAs(Class<? extends T> leaf, byte[] bytes) {
        byte[] start = new ByteWriter(Long.BYTES)
                .writeByte(version)
                .writeVarLong(leaf.getAnnotation(Case.class).value())
                .toArray();
        return Arrays.equals(start, 0, start.length, bytes, 0, Math.min(start.length, bytes.length));
    }

    /** Bytes that fail the checksum are a stranger's. Bytes that pass it and cannot be read are still an error. */
    public Optional<T> decodeIfOurs(byte[] bytes, int offset, int length) {
        int checked = length - Integer.BYTES;
        boolean ours = checked > 0
                && checksum(bytes, offset, checked) == new ByteReader(bytes, offset + checked, Integer.BYTES).readInt();
        return ours ? Optional.of(read(new ByteReader(bytes, offset, checked))) : Optional.empty();
    }

    private T read(ByteReader in) {
        int found = in.readByte();
        int level = kind == Kind.LEVELED ? Math.max(0, found - version) : 0;
        if (level > FeatureLevels.OF_THIS_BUILD.max()) {
            throw new UnsupportedFormatException(
                    "a %s has format %d, which is feature level %d, but this build supports %s. %s"
                            .formatted(
                                    type.getSimpleName(),
                                    found,
                                    level,
                                    FeatureLevels.OF_THIS_BUILD,
                                    RUN_LATER_RELEASE));
        }
        ByteReader body = found == version + level ? in : upgrade(found, in);
        T value = type.cast(shape.read(body));
        if (in.remaining() > 0 || body.remaining() > 0) {
            throw new MalformedException("a " + type.getSimpleName() + " is followed by stray bytes");
        }
        return value;
    }

    private ByteReader upgrade(int found, ByteReader in) {
        Upgrade upgrade = upgrades.get(found);
        if (upgrade == null) {
            throw new UnsupportedFormatException("a %s has format %d, but this build reads format %d. %s"
                    .formatted(type.getSimpleName(), found, version, adviceFor(found)));
        }
        ByteWriter out = new ByteWriter(in.remaining());
        upgrade.rewrite(in, out);
        return new ByteReader(out.array(), 0, out.size());
    }

    private String adviceFor(int found) {
        if (kind == Kind.SENT) {
            return "Its sender's build of Tidewater cannot talk to this one. Stop all nodes, and start them on one build";
        }
        return found < version
                ? "An earlier release of Tidewater wrote it. To move a job to this release, take a savepoint with"
                        + " the earlier one, and start a new job from that savepoint"
                : RUN_LATER_RELEASE;
    }

    private static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
