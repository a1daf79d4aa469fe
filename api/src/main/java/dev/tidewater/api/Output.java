package dev.tidewater.api;

import java.util.regex.Pattern;

/**
 * A topic that a stage writes.
 *
 * @param hasIds see {@link #withIds}
 * @param hasEventTime see {@link #withEventTime}
 */
public record Output<K, V>(
        String topic, Codec<K> keyCodec, Codec<V> valueCodec, Kind kind, boolean hasIds, boolean hasEventTime) {
    /** The header that holds a record's id, in an output {@linkplain #withIds with ids}. */
    public static final String ID_HEADER = "tidewater-id";

    /** The header that holds a record's time, in an output {@linkplain #withEventTime with event time}. */
    public static final String EVENT_TIME_HEADER = "tidewater-event-time";

    private static final Pattern INTERNAL_NAME = Pattern.compile("[A-Za-z0-9_-]{1,100}");

    /** Who reads an output, and what of it. */
    public enum Kind {
        APPENDS,
        UPSERTS,
        INTERNAL
    }

    public Output {
        keyCodec = keyCodec.forKeys();
        // This throws if two workers could give one key different bytes.
        String unused = keyCodec.keyFormat();
        if (kind != Kind.INTERNAL && keyCodec instanceof RemoteSchemaCodec<K> remote) {
            keyCodec = remote.forOutput(topic, true).keepingPublishedKeys(kind == Kind.UPSERTS);
        }
        if (kind != Kind.INTERNAL && valueCodec instanceof RemoteSchemaCodec<V> remote) {
            valueCodec = remote.forOutput(topic, false);
        }
        if (kind == Kind.INTERNAL && !INTERNAL_NAME.matcher(topic).matches()) {
            throw new IllegalArgumentException(
                    "'" + topic + "' cannot name an internal topic; use up to 100 letters, digits, '-' and '_'");
        }
        if (kind == Kind.INTERNAL && hasIds) {
            throw new IllegalArgumentException("'" + topic
                    + "' lies between stages, whose reader would count a repeat twice; leave out withIds()");
        }
        if (kind == Kind.INTERNAL && hasEventTime) {
            throw new IllegalArgumentException("'" + topic
                    + "' lies between stages, where records keep their time anyway; leave out withEventTime()");
        }
    }

    /** One to whose records the engine adds no headers. */
    public Output(String topic, Codec<K> keyCodec, Codec<V> valueCodec, Kind kind) {
        this(topic, keyCodec, valueCodec, kind, false, false);
    }

    /** An output that gets every record. */
    public static <K, V> Output<K, V> appends(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return new Output<>(topic, keyCodec, valueCodec, Kind.APPENDS, false, false);
    }

    /** An output whose readers want only each key's latest value. */
    public static <K, V> Output<K, V> upserts(String topic, Codec<K> keyCodec, Codec<V> valueCodec) {
        return new Output<>(topic, keyCodec, valueCodec, Kind.UPSERTS, false, false);
    }

    /**
     * The way to a {@linkplain Job#reading(Output) later stage}, under a new key. A record carries the timestamp of the
     * call that emitted it, and the watermark follows behind it.
     *
     * <p>What one key emits arrives in the order emitted. What different keys emit may arrive in any order.
     */
    public static <K, V> Output<K, V> internal(String name, Codec<K> keyCodec, Codec<V> valueCodec) {
        return new Output<>(name, keyCodec, valueCodec, Kind.INTERNAL, false, false);
    }

    /**
     * Declares that every reader of this topic drops a record whose id it has seen. Each record then has an id in the header
     * {@value #ID_HEADER}. When Kafka has deleted all that shows whether some records were written, the job sends them again by itself,
     * where any other output waits for an operator.
     *
     * <p>An id is the text {@code WRITER-NUMBER}. In each partition a writer's numbers rise, so a reader needs to keep only the highest
     * of each writer. A job that starts from a savepoint gives new ids to the results that it computes again.
     */
    public Output<K, V> withIds() {
        return new Output<>(topic, keyCodec, valueCodec, kind, true, hasEventTime);
    }

    /**
     * Gives each record the {@linkplain Context#timestampMillis time of the call} that emits it, as decimal milliseconds in the header
     * {@value #EVENT_TIME_HEADER}. Its Kafka timestamp remains the time of its publication, by which a broker refuses a late copy.
     */
    public Output<K, V> withEventTime() {
        return new Output<>(topic, keyCodec, valueCodec, kind, hasIds, true);
    }

    /** Whether a record may be left out when a later one for the same key is committed with it. */
    public boolean upserts() {
        return kind == Kind.UPSERTS;
    }

    public boolean isInternal() {
        return kind == Kind.INTERNAL;
    }
}
