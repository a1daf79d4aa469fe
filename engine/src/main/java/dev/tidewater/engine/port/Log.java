package dev.tidewater.engine.port;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Kafka, as the engine needs it. Every call gets exactly one answer, and the engine does the retrying. A broker that
 * has stopped fails a call within seconds, but one that is slow or enforces a quota is waited for.
 * Calls in flight together take effect in any order. Writes wait for all in-sync replicas.
 *
 * <p>A call for a {@link Partition} that has a topic id fails with {@link Result.Fault#RECREATED} once the name is
 * another topic's. A read never returns that topic's records. Kafka's other requests go by name, so they may still reach
 * it until this client has heard of the change, which its first failed read tells it.
 */
public interface Log {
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
        /** To the size that {@link Log#tightBytes} gives. */
        TIGHT
    }

    /** A topic as one broker knows it. */
    record TopicInfo(TopicId id, int partitions) {}

    /**
     * The time of day by the brokers' clocks, to within about a second either way. Until an append to a job's own topics
     * has been acknowledged, it is only this machine's. After a suspension it is behind, until the next one is.
     */
    long nowMillis();

    /**
     * Whether {@link #nowMillis} may be so wrong that a batch with that stamp would be refused. It is so from a
     * jump of this machine's clocks, or a refused stamp, until an append made after that to a job's own topics has been
     * acknowledged.
     */
    boolean isTimeInDoubt();

    /** How much later than {@link #nowMillis} the brokers' time may be, since they were slow to tell it. */
    default long roughnessMillis() {
        return 0;
    }

    /**
     * Appends a record once for each broker that leads part of one of a job's own topics. For each that answers, it tells how far that
     * broker's clock is from this machine's. Once most agree, it leaves out the rest. It has no effect on {@link #nowMillis}.
     */
    default void compareClocks(String topic, byte[] record, Consumer<Result<List<ClockGap>>> then) {
        then.accept(Result.ok(List.of(ClockGap.NONE)));
    }

    /** Says which client quota is delaying this process's calls, or did a few seconds ago, and how to raise it. */
    default Optional<String> throttling() {
        return Optional.empty();
    }

    /** Appends one record of up to {@link #MAX_APPEND_BYTES}, with no key, and answers with its offset. */
    void append(Partition partition, byte[] record, Consumer<Result<Long>> then);

    /**
     * Reads replicated records from an offset on, leaving out aborted transactions and stopping at open ones. The limit
     * is soft: one record always fits. At the end of the log it waits briefly, and may answer with no records. A read
     * that has records to return is not delayed by others that wait, even on the same partition. Finding no
     * records does not prove that there are none: for a few seconds the answer may come from a deposed leader.
     */
    void read(Partition partition, long offset, int maxBytes, Consumer<Result<Records>> then);

    /**
     * The same, but it fails with {@link Result.Fault#TRUNCATED} unless the partition still has a leader epoch, and that epoch does
     * not end before the offset. No read passes batches of two epochs. It is for a worker's input, so the limit is hard: if
     * even the first record does not fit, it answers with none, and with {@link Records#nextRecordBytes}.
     *
     * @param leaderEpoch as an earlier read gave it, in any process; {@link Records#NO_EPOCH} checks nothing
     */
    default void readOn(
            Partition partition, long offset, int leaderEpoch, int maxBytes, Consumer<Result<Records>> then) {
        read(partition, offset, maxBytes, then);
    }

    /**
     * Fails with {@link Result.Fault#TRUNCATED} if the log no longer has the batch that an earlier read, in any process, found
     * before this offset. It succeeds if retention or compaction has removed or changed that batch.
     *
     * @param lastBatch from that read's {@link Records.Seal}
     */
    default void recheck(Partition partition, long offset, long lastBatch, Consumer<Result<Result.Done>> then) {
        then.accept(Result.ok(Result.Done.DONE));
    }

    /**
     * Finds an end that is past every record acknowledged, to anybody, before this call. It fails rather than take the word
     * of a leader that may have been deposed, so like a write it needs the partition's replicas.
     */
    void extent(Partition partition, Consumer<Result<Extent>> then);

    /**
     * The same, but it fails while a leader of any of the topic's partitions holds records that its followers are slow to take. Readers
     * do not see those, and their sender's other records wait behind them. It may miss those of the last half second.
     */
    default void idleExtent(Partition partition, int partitions, Consumer<Result<Extent>> then) {
        extent(partition, then);
    }

    /** For at least how many milliseconds the writes that a topic's leaders hold now wait for followers. It fails if that is over a second. */
    default void timeFollowers(String topic, int partitions, Consumer<Result<Long>> then) {
        then.accept(Result.ok(0L));
    }

    /** Asks only the broker that is thought to lead, whose answer may be out of date. Nothing may be concluded from its end. */
    default void estimateExtent(Partition partition, Consumer<Result<Extent>> then) {
        extent(partition, then);
    }

    /**
     * Finds the first record that is stamped at this time or later, or {@link Long#MAX_VALUE} if there is none yet. In a log that
     * keeps no stamps, no record is ever older.
     */
    default void findFirstSince(Partition partition, long millis, Consumer<Result<Long>> then) {
        then.accept(Result.ok(0L));
    }

    /** Deletes the records before an offset. A trim that may have waited here for {@link #MAX_TRIM_WAIT_NANOS} fails unsent. */
    void trim(Partition partition, long offset, Consumer<Result<Result.Done>> then);

    /** Asks a broker, not a cache. That broker may be behind the others. */
    void describeTopic(String topic, Consumer<Result<TopicInfo>> then);

    default void countPartitions(String topic, Consumer<Result<Integer>> then) {
        describeTopic(topic, result -> then.accept(result.map(TopicInfo::partitions)));
    }

    /**
     * Answers with the changes, as {@code name=value}, that a topic's settings need if it is to keep what it acknowledges. A
     * log that has no settings needs none.
     */
    default void checkSettings(String topic, TopicUse use, Consumer<Result<List<String>>> then) {
        then.accept(Result.ok(List.of()));
    }

    /**
     * Has a topic refuse a batch whose stamp is so old that a broker might have forgotten a copy of it. If this client cannot
     * bring that about, it answers with what an operator must do. A log that forgets no producer needs nothing.
     *
     * @param mayChange whether it may change the topic's settings, or only check them
     */
    default void guardOutput(String topic, boolean mayChange, Consumer<Result<Optional<String>>> then) {
        then.accept(Result.ok(Optional.empty()));
    }

    /** Says what an operator must do if an input takes records that are stamped further ahead than this, and its settings can be read. */
    default void checkFutureStamps(String topic, Duration mostAhead, Consumer<Result<Optional<String>>> then) {
        then.accept(Result.ok(Optional.empty()));
    }

    /** For how long compaction leaves a topic's tombstones. A log that is never compacted keeps them for ever. */
    default void findTombstoneRetention(String topic, Consumer<Result<Long>> then) {
        then.accept(Result.ok(Long.MAX_VALUE));
    }

    /** How old a stamp may be for a topic to take its batch. A log that holds no batch back may answer 0. */
    default void findStampLimit(String topic, Consumer<Result<Long>> then) {
        then.accept(Result.ok(0L));
    }

    /**
     * Whether any broker knows of a partition. "No" is the word of all brokers but one, so it shows that the partition had
     * acknowledged no record on two replicas before this call, however far behind some broker is. For a topic that may
     * acknowledge a record on one replica, it is the word of all.
     */
    void exists(Partition partition, Consumer<Result<Boolean>> then);

    /** Adds partitions to a topic unless it has this many already. */
    void growTopic(String topic, int partitions, Consumer<Result<Result.Done>> then);

    void newProducerId(Consumer<Result<Long>> then);

    /** Where every producer id's sequences start. Kafka's clients start at 0; a simulation starts near the wrap. */
    default int firstSequence() {
        return 0;
    }

    /**
     * Appends records as one batch under a producer id. Resending one of the id's last five batches unchanged succeeds
     * without a second copy, though a broker that has restarted may remember only the last.
     * Otherwise a broker that knows the id takes only the next sequence, and one that does not
     * takes any. It forgets an id when the stamp on its last batch is a day old. Sequences wrap from
     * {@link Integer#MAX_VALUE} to 0. A broker checks a batch's size and stamp
     * before its sequence, so it may refuse a batch that it already has. A batch that may have waited in this client for
     * {@link #MAX_PUBLISH_WAIT_NANOS}, as behind a quota or through a pause, fails and is not sent.
     *
     * @param partition if it has a topic id, the batch reaches no other topic, unless it had left for a Kafka before 4.1
     * @param records {@code count} records in the layout of {@link OutputRecords}
     * @param stampMillis a time, by the brokers' clocks, at which the partition lacked these records. A topic that is
     *     {@linkplain #guardOutput guarded} then takes no second copy, however late this one arrives
     * @param then is told where the batch ends
     */
    void publish(
            Partition partition,
            long producerId,
            int firstSequence,
            int count,
            byte[] records,
            Compression compression,
            long stampMillis,
            Consumer<Result<Position>> then);

    /**
     * The same, with a stamp that is not ahead of the broker that gets the batch. A log whose brokers have clocks of their own lowers
     * the stamp by a {@link LeaderClock}. If it had not read that clock by then, it sends nothing, and fails with
     * {@link Result.Fault#OUTDATED} once it has.
     *
     * @param ageNanos how long ago the stamp was the time. The log asks during this call and after it has read its own clock, so that
     *     no pause can make the stamp seem younger
     */
    default void publish(
            Partition partition,
            long producerId,
            int firstSequence,
            int count,
            byte[] records,
            Compression compression,
            long stampMillis,
            LongSupplier ageNanos,
            Consumer<Result<Position>> then) {
        publish(partition, producerId, firstSequence, count, records, compression, stampMillis, then);
    }

    /** No batch that this client has published to a partition, of a topic with this id, has left for a leader of a later epoch. */
    default int lastEpochPublishedTo(Partition partition) {
        return Integer.MAX_VALUE;
    }

    /**
     * The size of these records in a batch with {@link Compression#TIGHT}, without the batch's header. A topic's limit applies to
     * that size, unless the topic has its brokers compress batches in another way.
     */
    int tightBytes(int count, byte[] records);

    /**
     * Finds how far a producer id has got in a partition. Like {@link #extent}, it fails rather than take the word of a
     * leader that may have been deposed.
     *
     * @param floor where to start reading, if the broker does not remember the id. The search starts lower if a later
     *     leader did
     */
    void traceProducer(Partition partition, long producerId, Position floor, Consumer<Result<ProducerTrace>> then);

    /**
     * Has a partition's leader refuse every batch of a producer id that begins at this sequence or a higher one. It writes nothing.
     * Only that broker knows of it, and only until it restarts. Sequences are compared as plain numbers, with no wrap.
     *
     * @param then is told {@code false} if this client may not do that, or the broker cannot
     */
    default void fenceProducer(Partition partition, long producerId, int sequence, Consumer<Result<Boolean>> then) {
        then.accept(Result.ok(false));
    }

    /**
     * Whether a partition is seen to have lost records that it had replicated. Retention, compaction, a clean change of leader and
     * another topic of the same name are no such loss. Like {@link #extent}, it needs a confirmed leader.
     */
    default void hasLost(Receipt receipt, Consumer<Result<Boolean>> then) {
        then.accept(Result.ok(false));
    }

    /** Finds the replicated batches, from a position on, that are a late copy. Another topic of the name is read from its start. */
    default void findRepeats(LateCopy copy, Position from, Consumer<Result<List<LateCopy.Repeat>>> then) {
        then.accept(Result.ok(List.of()));
    }

    /** The batch that ends at a receipt's offset now, unless the log has none there. */
    default void findBatchOf(Receipt receipt, Consumer<Result<Optional<Receipt.Batch>>> then) {
        then.accept(Result.ok(Optional.empty()));
    }

    /** Changes whenever a broker may have restarted and kept its leader epochs. It stays 0 with brokers that never do that. */
    default long unseenRestarts() {
        return 0;
    }

    /** The ends of a topic's first so many partitions, with one request to each leader. Any of them may be out of date. */
    void estimateEnds(String topic, int partitions, Consumer<Result<List<Position>>> then);

    /** The same for one partition, whatever has become of the others. */
    default void estimateEnd(Partition partition, Consumer<Result<Position>> then) {
        estimateEnds(partition.topic(), partition.index() + 1, ends -> then.accept(ends.map(List::getLast)));
    }

    /** A topic's {@code max.message.bytes}, or Kafka's default if this client may not read the topic's settings. */
    void maxMessageBytes(String topic, Consumer<Result<Integer>> then);
}
