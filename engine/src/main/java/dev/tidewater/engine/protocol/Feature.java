package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.FeatureLevels;

/**
 * A change to what nodes store or send, which a build from before it would misread or ignore. A node always reads every feature
 * that it knows, and uses one only when its level is in force. A worker asks its term's {@link FeatureGate}, and a leader asks
 * {@link JobTopology#has}.
 *
 * <p>Level 0 has none of them: it is the formats of commit f82a90be.
 */
public enum Feature {
    /** Records between stages carry how far their senders have read, so that a join takes its inputs in the order of time. */
    ALIGNED_JOINS(1),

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

    /**
     * Controllers log the ends of the inputs, and a range that is behind takes its records' windows from them. A record on the way to a join
     * then says when it arrived as well as when it was read, which an older build would misread.
     */
    TICKS(3),

    /** A control log that is full of late ends moves them to the store. An older build would not look for those terms' late batches. */
    FILED_ENDS(3),

    /** A record between stages may be the partial aggregate of several. An older build would take it for a bad record. */
    PARTIAL_AGGREGATES(1),
    /** A table loads the rows that lie on partitions which their keys had before the topic grew. */
    GROWN_TABLES(1),

    /** A range reads several partitions after its input has grown. An older build would forget how far it has come in them. */
    GROWING_INPUTS(1),

    /**
     * A growth says where its topic's partitions ended just before it, and checkpoints say what watermark a range had there. An older build
     * would skip both, and judge the first records of a moved key by how far its range had come.
     */
    GROWTH_CUTS(3),

    /** A change of the graph stops a join's stream before its table, asks what ranges hold, and records where replaced stages stop. */
    CLOSING_CUTS(2),

    /** A range changes hands while some of its results are unpublished. */
    INHERITED_OUTPUTS(1),

    /** A term publishes only to the partitions that the control log allows it, so that its failover need ask no others. */
    OUTPUT_SCOPES(1),

    /**
     * After an election of its journal, a term ends before every output has said whether commits were lost. An older leader would end the
     * holds on those to which the journal has no result, without asking them.
     */
    UNASKED_OUTPUTS(3),

    /** The control log holds a platform's word that a worker's machine is off. */
    GONE_WORKERS(1),

    /** A result has an id in a header, and may be sent again when nothing shows whether it arrived. */
    OUTPUT_IDS(1),

    /** No result is written below the floor in its commit, so a finisher trusts that floor across any elections. */
    FIRM_FLOORS(1),

    /** The control log holds an operator's verdict on a schema id that the job does not know. */
    SCHEMA_VERDICTS(1),

    /** The control log holds the word that a leap in event time is right. */
    BELIEVED_TIMES(2),

    /** Workers compress journals and outputs with zstd, which an older node cannot read unless it can load a native library. */
    ZSTD(1),

    /** A schema holds the bytes of its codecs' example values. */
    CODEC_EXAMPLES(1),

    /** The names of SST files have a hash in them. An older collector would not know such files, and never delete them. */
    SCATTERED_NAMES(1),

    /** A segment of an SST file has a filter of its map entries. */
    ENTRY_FILTERS(1),

    /** A commit or a record of the control log that is too large for its topic is written in parts. */
    RECORDS_IN_PARTS(1),

    /** A checkpoint lists its layers in a dense form. An older build would skip that, and take the range for empty. */
    PACKED_LAYERS(1),

    /** A job knows when it was created, so that its fencing tokens follow those of earlier jobs. */
    CREATION_TIME(1),

    /** A savepoint keeps its ranges' layers as they are, and shares their files with the job's other savepoints. */
    INCREMENTAL_SAVEPOINTS(1),

    /** Workers rewrite a savepoint's state for another number of partitions. */
    SHARED_REWRITES(1),

    /** A handover names the keys that were changed since earlier owners froze their copies. */
    WRITTEN_KEYS(1),

    /** An earlier owner compresses the state that it sends. */
    COMPRESSED_STATE(1),

    /** An earlier owner says when its own events are late, so that its files are taken from the store. */
    BUSY_SOURCES(1),

    /** A window's cell says whether the timer of its next early result is set. An older build would misread its revision. */
    NOTED_EARLY_TIMERS(2),

    /** A skipped timer of an operator is replaced by one that gives up a single record or result. An older build would ignore it. */
    EXACT_SKIPS(2),

    /** The control log and savepoints hold the schema ids that each output's keys are written with. An older build would forget them. */
    RECORDED_KEY_IDS(2),

    /**
     * A new stage whose keys have several spellings is re-keyed or checked. An older build would find its state by the senders' bytes, or
     * refuse the job.
     */
    KEY_LAYOUTS(3),

    /** A job that begins empty writes its keys in their canonical form. An older build would find no state under a tree that it left unsorted. */
    CANONICAL_KEYS(3),

    /** Workers answer scans of a state. An older build would not know the request. */
    SCANS(3),

    /** A savepoint holds the skips of timers. An older build would take each for the skip of a record. */
    SAVED_TIMER_SKIPS(3),

    /** A heartbeat has figures for each stage. */
    STAGE_VITALS(1),

    /** A heartbeat says what arrives for each range, and what that costs. */
    DEMAND(1),

    /** A worker with no ranges says which files its earlier terms have left on its disk. */
    LEFTOVER_FILES(1),
    /** An upgrade adds and drops stages. The table of partition ids then has gaps, and terms of two graphs are open at once. */
    GRAPH_CHANGES(1),

    /** The control log says which workers an operator has drained, so that no rescale calls them back. */
    RECORDED_DRAINS(2),

    /** A job's timers in processing time wait for its input. Internal topics carry marks for that, which an older build would take for bad records. */
    TIMERS_AFTER_INPUT(3),

    /** The control log says in which journals each adopted epoch may have spans, so that one which is silent holds back no others. */
    INHERITED_JOURNALS(3),

    /** A restatement has its outputs' ends in a packed form. An older controller would find none, and look for no lost commit. */
    PACKED_ENDS(3),

    /** In a large fleet, most heartbeats give way to pulses, which an older controller would drop. */
    PULSES(3),

    /** An earlier owner tells later ones itself when its pending outputs are published. */
    DIRECT_WORD_TO_HEIRS(2),

    /**
     * A load takes rows that are deleted later, and its checkpoints say where their tombstones lie. The control log and savepoints have each
     * input's {@link InputPast}. An older build would skip both, and pass the loss of a tombstone.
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
