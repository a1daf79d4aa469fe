package dev.tidewater.api;

import dev.tidewater.api.spi.RecordFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Turns values into bytes and back. A codec keeps no state that changes its results, and equal values give equal bytes.
 * Reads by name, exports and imports call it from several threads at once.
 */
public interface Codec<T> {
    byte[] encode(T value);

    /** As {@link #encode}, for a key or a value in a topic that others read. It may take what {@link #decode} could not give back. */
    default byte[] encodeOutput(T value) {
        return encode(value);
    }

    /**
     * Reads one value from part of an array, which it must neither change nor keep.
     *
     * @throws BadRecordException if the bytes are not a value
     */
    T decode(byte[] bytes, int offset, int length);

    /** As {@link #decode}, for a record of a topic that others write. It may refuse what only a job's own state has reason to hold. */
    default T decodeInput(byte[] bytes, int offset, int length) {
        return decode(bytes, offset, length);
    }

    /**
     * For an input's key that {@link #decodeInput} has read: a field with a value that it skipped, although nobody has told it to.
     * That field may be all that tells two keys apart. A codec that wraps another should pass the call on.
     */
    default Optional<String> unreadFieldIn(byte[] bytes, int offset, int length) {
        return Optional.empty();
    }

    /**
     * The codec that is used where this one is given for keys, or for a map's keys. A key is found by its bytes, so it must leave out
     * what equal keys may differ in, such as the order of a map. Each call must return an equal codec.
     */
    default Codec<T> forKeys() {
        return this;
    }

    /**
     * Asked of what {@link #forKeys} returns: the codec that gives all equal keys the same bytes, if this one does not and must stay as it is
     * for the keys that it has stored. A new job uses it, and an older job never does. Each must read what the other writes, and each call must
     * return an equal codec. A codec that wraps another should pass the call on.
     */
    default Codec<T> canonical() {
        return this;
    }

    /**
     * The codec that reads the keys or the values of a topic that others write. A schema's id may mean one thing in this topic and
     * another in the next. The result must equal this codec. A codec that wraps another should pass the call on.
     */
    default Codec<T> forInput(String topic, boolean isKey) {
        return this;
    }

    /**
     * Whether an input's bytes name one of several schemas, so that one key comes in different bytes. A stage that reads such keys
     * keeps no state, and a pipeline passes them through an internal topic first.
     */
    default boolean readsSeveralSchemas() {
        return false;
    }

    /**
     * Whether senders can write one value in different bytes, as with the order of JSON's fields. A new job then passes the keys of an input
     * through an internal topic before it keeps state under them, so {@link #encode} must take any key that it has read.
     */
    default boolean hasSeveralSpellings() {
        return parts().stream().anyMatch(Codec::hasSeveralSpellings);
    }

    /**
     * Names the layout of the bytes that it writes, with a version, as in {@code meter/2}. An upgrade is refused unless the
     * new codec reads every format that its state has been written in. The empty name is not checked.
     */
    default String format() {
        return "";
    }

    /**
     * As {@link #format}, for the keys of an internal topic or of a map. A key is found by its bytes, so this must also change
     * when a value gets other bytes, although any reader could decode them.
     */
    default String keyFormat() {
        return format();
    }

    /**
     * For a codec whose settings can give some keys other bytes under one {@link #keyFormat}, as when nulls are left out: a print of how
     * it writes each field, by the field's path. An upgrade is refused if a path has another print than before.
     */
    default Map<String, String> keyPrints() {
        return Map.of();
    }

    /** The other formats that {@link #decode} reads. It is not told which it is given, so the bytes must show that. */
    default Set<String> olderFormats() {
        return Set.of();
    }

    /**
     * Lists the fields of what it writes, as {@link RecordFormat} describes, for a codec whose {@link #format} stays the same
     * when they change. An upgrade compares them, and is not checked in this way if either list is empty. A codec that has {@link #parts}
     * leaves that to them. It may say here what each part stands for, which then cannot change in the records between stages.
     */
    default String describeFields() {
        return "";
    }

    /**
     * As {@link #describeFields}, with more detail, such as {@link RecordFormat#NEVER_NULL} before the type of a field that cannot be
     * null. It is no part of a key's identity, and an upgrade compares it only if both versions have it.
     */
    default String describeValues() {
        return "";
    }

    /**
     * A few values by name, for a hand-written codec of declared state or of an internal topic. The job keeps their bytes, and refuses
     * any later worker that decodes those to something other than its own value of that name. Without examples, each upgrade needs
     * an operator's word for this codec.
     *
     * <p>They prove only what they cover, so give each field a different value, and each enum constant an example. A name must stand for
     * the same value in every process and version. A job's examples may take 4 kB in all.
     */
    default Map<String, T> examples() {
        return Map.of();
    }

    /** The codecs that this one is wrapped around, so that an upgrade can check each of them. */
    default List<Codec<?>> parts() {
        return List.of();
    }
}
