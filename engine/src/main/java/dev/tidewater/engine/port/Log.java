package dev.tidewater.engine.port;

/**
 * Kafka, as the engine needs it. Every call gets exactly one answer, and the engine does the retrying. A broker that
 * has stopped fails a call within seconds, but one that is slow or enforces a quota is waited for.
 * Calls in flight together take effect in any order. Writes wait for all in-sync replicas.
 *
 * <p>A call for a {@link Partition} that has a topic id fails with {@link Result.Fault#RECREATED} once the name is
 * another topic's. A read never returns that topic's records. Kafka's other requests go by name, so they may still reach
 * it until this client has heard of the change, which its first failed read tells it.
 *
 * <p>A new call goes in one of the four ports that this joins, with no default. Every implementation then has to state its answer, and
 * a wrapper such as {@link Lifetime} cannot forget to forward it. A class that needs one port should ask for only that one.
 */
public interface Log extends JournalLog, InputLog, OutputLog, TopicAdmin {
    int MAX_APPEND_BYTES = 16 << 20;

    /**
     * A record with more in its key, value and headers is read as {@link Records.Oversized}. The outcome of an event depends
     * on this, so it must be the same for every owner.
     */
    int MAX_RECORD_BYTES = 20 << 20;

    /** The caller's evidence that a partition lacks a batch grows old while the batch waits to be sent. */
    long MAX_PUBLISH_WAIT_NANOS = 10_000_000_000L;

    /** A trim goes by its topic's name, which in time may become another topic's. */
    long MAX_TRIM_WAIT_NANOS = 10_000_000_000L;

    /** A partition's first offset, and the one after its last replicated record. */
    record Extent(long start, long end) {}

    /** How hard to compress a batch. */
    enum Compression {
        /** Only if that is cheap and pays, so the batch may stay as large as its records. */
        QUICK,
        /** To the size that {@link OutputLog#tightBytes} gives. */
        TIGHT
    }

    /** A topic as one broker knows it. */
    record TopicInfo(TopicId id, int partitions) {}
}
