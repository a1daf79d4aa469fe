package dev.tidewater.engine.port;

import java.time.Duration;
import java.util.function.Consumer;

/**
 * Reads a job's inputs, and finds out how far they go.
 * The rules in {@link Log} hold for every call.
 */
public interface InputLog {
    /** See {@link #reconnectTime}. */
    Duration KAFKA_RECONNECT_TIME = Duration.ofSeconds(45);

    /**
     * Like {@link JournalLog#read}, but it fails with {@link Result.Fault#TRUNCATED} unless the partition still has a leader epoch, and that epoch does
     * not end before the offset. No read passes batches of two epochs. It is for a worker's input, so the limit is hard: if
     * even the first record does not fit, it answers with none, and with {@link Records#nextRecordBytes}.
     *
     * <p>Unless the topic is a table's, records may come from a follower, whose {@link Records#endOffset} can be behind the leader's. An answer
     * that passes no offset never does, and nor does a failure.
     *
     * @param leaderEpoch as an earlier read gave it, in any process; {@link Records#NO_EPOCH} checks nothing
     */
    void readOn(Partition partition, long offset, int leaderEpoch, int maxBytes, Consumer<Result<Records>> then);

    /**
     * Fails with {@link Result.Fault#TRUNCATED} if the log no longer has the batch that an earlier read, in any process, found
     * before this offset. It succeeds if retention or compaction has removed or changed that batch.
     *
     * @param lastBatch from that read's {@link Records.Seal}
     */
    void recheck(Partition partition, long offset, long lastBatch, Consumer<Result<Result.Done>> then);

    /**
     * Like {@link JournalLog#extent}, but it fails while a leader of any of the topic's partitions holds records that its followers are slow to take. Readers
     * do not see those, and their sender's other records wait behind them. It may miss those of the last half second.
     * It also fails while one of those partitions is out of reach, or has too few replicas in sync to take writes.
     */
    void idleExtent(Partition partition, int partitions, Consumer<Result<Log.Extent>> then);

    /**
     * How long others' senders may need to come back after an outage. By default a Java producer waits 30 s for a silent broker's answer, up
     * to 12 s for a new connection to it, and a second before it tries the next.
     */
    Duration reconnectTime();

    /** The end that {@link JournalLog#extent} would find, for callers that ask in every round. The calls of one step share their requests. */
    void confirmEnd(Partition partition, Consumer<Result<Long>> then);

    /** The same with the topic's id, and the epoch of the leader that gave the end. No record of a later epoch had been acknowledged before this call. */
    void confirmPosition(Partition partition, Consumer<Result<Position>> then);

    /** How far a reader can come just now. That is the end, or where the first transaction begins that is still open. */
    void findStableEnd(Partition partition, Consumer<Result<Long>> then);

    /** For at least how many milliseconds the writes that a topic's leaders hold now wait for followers. It fails if that is over a second. */
    void timeFollowers(String topic, int partitions, Consumer<Result<Long>> then);

    /** Asks only the broker that is thought to lead, whose answer may be out of date. Nothing may be concluded from its end. */
    void estimateExtent(Partition partition, Consumer<Result<Log.Extent>> then);

    /**
     * Finds the first record that is stamped at this time or later, or {@link Long#MAX_VALUE} if there is none yet. In a log that
     * keeps no stamps, no record is ever older. Kafka also counts aborted records and the markers of transactions.
     */
    void findFirstSince(Partition partition, long millis, Consumer<Result<Long>> then);

    /** Whether the record at an offset is known to belong to no transaction, so that readers get it however those before it end. */
    void isPlainRecord(Partition partition, long offset, Consumer<Result<Boolean>> then);
}
