package dev.tidewater.engine.port;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Describes topics, and checks or changes their settings and sizes.
 * The rules in {@link Log} hold for every call.
 */
public interface TopicAdmin {
    /** Asks a broker, not a cache. That broker may be behind the others. */
    void describeTopic(String topic, Consumer<Result<Log.TopicInfo>> then);

    default void countPartitions(String topic, Consumer<Result<Integer>> then) {
        describeTopic(topic, result -> then.accept(result.map(Log.TopicInfo::partitions)));
    }

    /**
     * Answers with the changes, as {@code name=value}, that a topic's settings need if it is to keep what it acknowledges. A
     * log that has no settings needs none.
     */
    void checkSettings(String topic, TopicUse use, Consumer<Result<List<String>>> then);

    /**
     * Has a topic refuse a batch whose stamp is so old that a broker might have forgotten a copy of it. If this client cannot
     * bring that about, it answers with what an operator must do. A log that forgets no producer needs nothing.
     *
     * @param mayChange whether it may change the topic's settings, or only check them
     */
    void guardOutput(String topic, boolean mayChange, Consumer<Result<Optional<String>>> then);

    /** Says what an operator must do if an input takes records that are stamped further ahead than this, and its settings can be read. */
    void checkFutureStamps(String topic, Duration mostAhead, Consumer<Result<Optional<String>>> then);

    /** For how long compaction leaves a topic's tombstones. A log that is never compacted keeps them for ever. */
    void findTombstoneRetention(String topic, Consumer<Result<Long>> then);

    /** How old a record's timestamp must be for compaction to take account of it. */
    void findCompactionLag(String topic, Consumer<Result<Long>> then);

    /** How old a stamp may be for a topic to take its batch. A log that holds no batch back may answer 0. */
    void findStampLimit(String topic, Consumer<Result<Long>> then);

    /**
     * Whether any broker knows of a partition. "No" is the word of all brokers but one, so it shows that the partition had
     * acknowledged no record on two replicas before this call, however far behind some broker is. For a topic that may
     * acknowledge a record on one replica, it is the word of all.
     */
    void exists(Partition partition, Consumer<Result<Boolean>> then);

    /**
     * Whether a producer may have heard of a partition. "No" shows that none had before this call. It is the word of every broker, or of
     * all but one and of Kafka's controller.
     */
    void isAnnounced(Partition partition, Consumer<Result<Boolean>> then);

    /** Adds partitions to a topic unless it has this many already. */
    void growTopic(String topic, int partitions, Consumer<Result<Result.Done>> then);

    /** A topic's {@code max.message.bytes}, or Kafka's default if this client may not read the topic's settings. */
    void maxMessageBytes(String topic, Consumer<Result<Integer>> then);
}
