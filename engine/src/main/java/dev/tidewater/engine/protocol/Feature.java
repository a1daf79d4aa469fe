package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.FeatureLevels;

/**
 * A change to what nodes store or send, which a build from before it would misread or ignore. A node always reads every feature
 * that it knows, and uses one only when its level is in force. A worker asks its term's {@link FeatureGate}, and a leader asks
 * {@link JobTopology#has}.
 *
 * <p>This build processes nothing at level 0, so what level 1 added needs no gate. The exceptions listed here decide how a leader reads a
 * control log of level 0, and closes its terms.
 */
public enum Feature {

    /**
     * Those records say who stamped them, a join's earlier rows say when their changes arrived, and the control log holds what each
     * join is to go by. An older build would misread the first two.
     */
    JOIN_ORDERS(2),

    /**
     * A call sees the broadcast tables of its own time. Records on the way to it carry that time, and checkpoints say how far the calls have
     * come. An older build would forget that, and a key could then go back to an older table.
     */
    BROADCAST_VERSIONS(2),

    /**
     * Records and watermarks on the way to a broadcast lookup carry a cut of the tables, and wait for their turns. An older build would take
     * such records for bad ones, and never release those that are held.
     */
    LOOKUP_CUTS(3),

    /** Checkpoints and marks have their steps in a packed form. An older build would find none, and give timers earlier tables. */
    PACKED_STEPS(4),

    /** A checkpoint says which of the keys that it names have seen later tables than their range. An older build would skip that. */
    KEYS_AHEAD(4),

    /** In a gap, a timer in event time sees the cut that the timestamp of the record which fires it has chosen. An older build shows it the gap's end. */
    TIMERS_BY_STAMPS(4),

    /** A range records since when it has read each broadcast table. An older build would take a new table to be as old as the others. */
    BACKFILL_BY_TABLE(4),

    /** The control log holds an operator's withdrawal of what a join is to go by. */
    WITHDRAWN_JOIN_ORDERS(3),

    /** Records on the way to an erasure carry the watermark that they met at their source. An older build would take them for bad records. */
    SOURCE_MARKS(2),

    /**
     * Every window holds the records that were late for it, and a table's changes carry marks. An older build would merge a held record
     * twice, and take a marked change for an event or an erasure.
     */
    LATE_TURNS(3),

    /** A join by arrival behind a {@code keyBy} keeps a floor for each sender. An older build would never delete those, or import them. */
    JOIN_FLOORS(3),

    /** A join orders the changes of a row whose key has several spellings. An older build would take their marks for bad, or keep their notes. */
    SPELLED_ROWS(3),

    /** A join orders the changes of every row, and their marks and its notes name their partitions. An older build would misread those. */
    ORDERED_ROWS(4),

    /** So do the other operators that keep a table, whose stages then count as joins for their senders. An older build would never fire their timers. */
    ORDERED_TABLES(4),

    /** The join of a topic with itself holds records until it knows the order of their spellings. An older build would never release them. */
    MERGED_SPELLINGS(4),

    /** A mark says that a change is of a table's history, for an erasure that has just been added. An older build would take it for a late one. */
    ERASED_HISTORY(4),

    /**
     * Controllers log the ends of the inputs, and a range that is behind takes its records' windows from them. A record on the way to a join
     * then says when it arrived as well as when it was read, which an older build would misread.
     */
    TICKS(3),

    /**
     * A tick says how long its writer waited for Kafka, a worker writes ticks while its input grows with no leader, and the status names gaps.
     * An older build would take a slow Kafka for a gap.
     */
    WATCHED_WINDOWS(4),

    /** A control log that is full of late ends moves them to the store. An older build would not look for those terms' late batches. */
    FILED_ENDS(3),

    /**
     * A growth says where its topic's partitions ended just before it, and checkpoints say what watermark a range had there. An older build
     * would skip both, and judge the first records of a moved key by how far its range had come.
     */
    GROWTH_CUTS(3),

    /** A change of the graph stops a join's stream before its table, asks what ranges hold, and records where replaced stages stop. */
    CLOSING_CUTS(2),

    /** A savepoint or a change of the graph first brings the sources to one turn. An older build would not know the request. */
    COMMON_TURN(4),

    /** A range changes hands while some of its results are unpublished. */
    INHERITED_OUTPUTS(1),

    /** A term publishes only to the partitions that the control log allows it, so that its failover need ask no others. */
    OUTPUT_SCOPES(1),

    /**
     * After an election of its journal, a term ends before every output has said whether commits were lost. An older leader would end the
     * holds on those to which the journal has no result, without asking them.
     */
    UNASKED_OUTPUTS(3),

    /** No result is written below the floor in its commit, so a finisher trusts that floor across any elections. */
    FIRM_FLOORS(1),

    /** The control log holds the word that a leap in event time is right. */
    BELIEVED_TIMES(2),

    /** A window's cell says whether the timer of its next early result is set. An older build would misread its revision. */
    NOTED_EARLY_TIMERS(2),

    /** A long sliding window stores merged spans among its panes. An older build would never delete those, and would export them as panes. */
    PANE_SPANS(4),

    /** The data blocks of runs may be dense. An older build would take those for damaged. */
    DENSE_BLOCKS(4),

    /** A skipped timer of an operator is replaced by one that gives up a single record or result. An older build would ignore it. */
    EXACT_SKIPS(2),

    /** The control log and savepoints hold the schema ids that each output's keys are written with. An older build would forget them. */
    RECORDED_KEY_IDS(2),

    /**
     * A new stage whose keys have several spellings is re-keyed or checked. An older build would find its state by the senders' bytes, or
     * refuse the job.
     */
    KEY_LAYOUTS(3),

    /** A source that has had no state is re-keyed by the change of the graph that gives it some. An older build would not pass its ranges to the front. */
    REKEYED_SOURCES(4),

    /** Commits say how far a re-keyed stage has come in its senders' topic. An older build would keep those offsets, and not advance them. */
    SENT_OFFSETS(4),

    /** A job that begins empty writes its keys in their canonical form. An older build would find no state under a tree that it left unsorted. */
    CANONICAL_KEYS(3),

    /** A new owner asks for the briefs of the keys that its input names. An older build would drop that request. */
    BRIEFS_ON_DEMAND(4),

    /** An old owner says if it gave a range up while it still waited for the saved working set. */
    PENDING_SAVED_SETS(4),

    /** A leader whose log takes no writes says so with its routes, so that clients look for its successor. */
    DOUBTFUL_ROUTES(4),

    /** Workers answer scans of a state. An older build would not know the request. */
    SCANS(3),

    /** Workers make an operator's changes of one key. An older build would not know the request, and would leave audit records behind an erasure. */
    MENDS(4),

    /** The leader asks workers for the code that an earlier release has logged in part. An older build would not know the request or the event. */
    RESTATED_CODE(4),

    /** A job may be created with an end. An older build would read on past it. */
    UNTIL(4),

    /** Senders also combine records for windows with updates, and for running aggregates. An older build could not merge those. */
    COMBINED_UPDATES(4),

    /** A savepoint holds the skips of timers. An older build would take each for the skip of a record. */
    SAVED_TIMER_SKIPS(3),

    /** The control log says which workers an operator has drained, so that no rescale calls them back. */
    RECORDED_DRAINS(2),

    /** A job's timers in processing time wait for its input. Internal topics carry marks for that, which an older build would take for bad records. */
    TIMERS_AFTER_INPUT(3),

    /** The control log says in which journals each adopted epoch may have spans, so that one which is silent holds back no others. */
    INHERITED_JOURNALS(3),

    /** A restatement has its outputs' ends in a packed form. An older controller would find none, and look for no lost commit. */
    PACKED_ENDS(3),

    /** The partitions of a new, wide stage share a few of Kafka's. An older build would write and read each in its own. */
    SHARED_LOGS(4),

    /** In a large fleet, most heartbeats give way to pulses, which an older controller would drop. */
    PULSES(3),

    /** An earlier owner tells later ones itself when its pending outputs are published. */
    DIRECT_WORD_TO_HEIRS(2),

    /**
     * A load takes rows that are deleted later, and its checkpoints say where their tombstones lie. The control log and savepoints have each
     * input's {@code InputPast}. An older build would skip both, and pass the loss of a tombstone.
     */
    TABLE_RECORDS(2);

    /** The highest level that this build supports. */
    public static final int LATEST_LEVEL = FeatureLevels.OF_THIS_BUILD.max();

    private final int level;

    Feature(int level) {
        this.level = level;
    }

    public int level() {
        return level;
    }
}
