package dev.tidewater.verify.chaos.cluster;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** What operators and networks do to a real Kafka or store. They are apart from the deck of faults, and have their own. */
public enum Operation {
    /** Cut from Kafka's own quorum, it goes on answering clients as the leader that it no longer is. */
    DEPOSED_BROKER(true),
    /** Copies move between brokers, and leaders are elected. */
    REASSIGNMENT(true),
    /** This and the next two take away the last batches that the job published, just as their workers die. */
    PURGED_OUTPUT(true),
    EXPIRED_OUTPUT(true),
    COMPACTED_OUTPUT(true),
    /** Up to where the job has committed, or to its latest savepoint. */
    TRIMMED_INPUT(true),
    /** The outputs' {@code max.message.bytes} is lowered, and stays so. */
    SMALL_BATCHES(true),
    /** A bad record that the input takes and the dead-letter topic does not. */
    HUGE_RECORD(true),
    /** The brokers' default {@code cleanup.policy} becomes {@code compact}, and stays so. */
    DEFAULT_COMPACTION(true),
    /** It stays in sync, and every write waits for it. */
    SLOW_FOLLOWER(true),
    QUOTA(true),
    /** Every run is deleted from the store, and later every worker loses its disk. */
    LOST_OBJECTS(false),
    WRONG_STORE(false),
    /** The store stops answering for so long that the job stalls. */
    FROZEN_STORE(false),
    /** This and the rest must block the job, until the operator takes the way out. */
    RECREATED_INPUT(false),
    OVERTRIMMED_INPUT(false),
    /** Only the shop job has a record that makes it throw. */
    POISON_RECORD(false),
    /** Kafka holds no trace of whether the last batches were written. */
    FORGOTTEN_OUTPUT(false),
    DOUBLED_PARTITIONS(false),
    /** This and the rest come only by name. Savepoints are asked for while a later stage is behind, and its input's leader is deposed. */
    DEPOSED_AT_A_CUT(false),
    /** The deposed broker leads the journal and the control log. */
    DEPOSED_JOURNAL(false),
    /** A worker is killed and starts again while every write waits for one broker's quota. */
    QUOTA_IN_A_FAILOVER(false),
    /** As {@link #FORGOTTEN_OUTPUT}, but the last batches leave holes in the log, and its start stays where it was. */
    COMPACTED_AND_FORGOTTEN(false),
    /** An output loses results that Kafka had acknowledged. */
    UNCLEAN_ELECTION(false);

    /** Whether it comes among the faults. The others could lose data with them, or need a job that is otherwise well. */
    final boolean inStorms;

    Operation(boolean inStorms) {
        this.inStorms = inStorms;
    }

    /** What {@code --operations} stands for. It does not grow, so that a seed goes on meaning the same run. */
    public static Set<Operation> usual() {
        return EnumSet.range(DEPOSED_BROKER, DOUBLED_PARTITIONS);
    }

    /** Those that take records out of the outputs among the faults. */
    public static Set<Operation> lossesInStorms() {
        return EnumSet.of(PURGED_OUTPUT, EXPIRED_OUTPUT, COMPACTED_OUTPUT);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
