package dev.tidewater.engine.port;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Publishes a job's results, and finds out which of them an output has.
 * The rules in {@link Log} hold for every call.
 */
public interface OutputLog {
    /** See {@link #batchesPerSecond}. They take about eight cores of the brokers. */
    int KAFKA_BATCHES_PER_SECOND = 30_000;

    void newProducerId(Consumer<Result<Long>> then);

    /** Where every producer id's sequences start. Kafka's clients start at 0; a simulation starts near the wrap. */
    int firstSequence();

    /** How many small batches all of a job's workers together should send to one topic between stages. A simulation's brokers may take very few. */
    int batchesPerSecond();

    /**
     * Appends records as one batch under a producer id. Resending one of the id's last five batches unchanged succeeds
     * without a second copy, though a broker that has restarted may remember only the last.
     * Otherwise a broker that knows the id takes only the next sequence, and one that does not
     * takes any. It forgets an id when the stamp on its last batch is a day old. Sequences wrap from
     * {@link Integer#MAX_VALUE} to 0. A broker checks a batch's size and stamp
     * before its sequence, so it may refuse a batch that it already has. A batch that may have waited in this client for
     * {@link Log#MAX_PUBLISH_WAIT_NANOS}, as behind a quota or through a pause, fails and is not sent.
     *
     * @param partition if it has a topic id, the batch reaches no other topic, unless it had left for a Kafka before 4.1
     * @param records {@code count} records in the layout of {@link OutputRecords}
     * @param stampMillis a time, by the brokers' clocks, at which the partition lacked these records. A topic that is
     *     {@linkplain TopicAdmin#guardOutput guarded} then takes no second copy, however late this one arrives
     * @param then is told where the batch ends
     */
    void publish(
            Partition partition,
            long producerId,
            int firstSequence,
            int count,
            byte[] records,
            Log.Compression compression,
            long stampMillis,
            Consumer<Result<Position>> then);

    /**
     * The same for a batch that is bound to one broker, and whose stamp is not ahead of that broker. A log whose brokers have clocks
     * of their own lowers the stamp by a {@link LeaderClock}. If it had no connection or had not read that clock by the time of the
     * evidence, it sends nothing, and fails with {@link Result.Fault#OUTDATED} once it has both. So it does under another leader epoch.
     */
    void publish(
            Partition partition,
            long producerId,
            int firstSequence,
            int count,
            byte[] records,
            Log.Compression compression,
            long stampMillis,
            Binding binding,
            Consumer<Result<Position>> then);

    /**
     * The size of these records in a batch with {@link Log.Compression#TIGHT}, without the batch's header. A topic's limit applies to
     * that size, unless the topic has its brokers compress batches in another way.
     */
    int tightBytes(int count, byte[] records);

    /**
     * Finds how far a producer id has got in a partition. Like {@link JournalLog#extent}, it fails rather than take the word of a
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
    void fenceProducer(Partition partition, long producerId, int sequence, Consumer<Result<Boolean>> then);

    /**
     * Whether a partition is seen to have lost records that it had replicated. Retention, compaction, a clean change of leader and
     * another topic of the same name are no such loss. Like {@link JournalLog#extent}, it needs a confirmed leader.
     */
    void hasLost(Receipt receipt, Consumer<Result<Boolean>> then);

    /** Finds the replicated batches, from a position on, that are a late copy. Another topic of the name is read from its start. */
    void findRepeats(LateCopy copy, Position from, Consumer<Result<List<LateCopy.Repeat>>> then);

    /** The batch that ends at a receipt's offset now, unless the log has none there. */
    void findBatchOf(Receipt receipt, Consumer<Result<Optional<Receipt.Batch>>> then);

    /** Changes whenever a broker may have restarted and kept its leader epochs. It stays 0 with brokers that never do that. */
    long unseenRestarts();

    /** The ends of a topic's first so many partitions, with one request to each leader. Any of them may be out of date. */
    void estimateEnds(String topic, int partitions, Consumer<Result<List<Position>>> then);

    /** The same for one partition, whatever has become of the others. */
    void estimateEnd(Partition partition, Consumer<Result<Position>> then);
}
