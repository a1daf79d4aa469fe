package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.Log;
import java.time.Duration;

/**
 * The engine's limits and intervals. They decide when it acts, never whether that is safe.
 *
 * @param commitInterval how often input is read and committed while a worker keeps up
 * @param commitBytes processing waits when a commit has grown this large, while Kafka is quick
 * @param cacheBytes a worker's memory for cells
 * @param snapshotJournalBytes a range takes a snapshot when its replay would read this much journal
 * @param snapshotAge a range takes a snapshot when its oldest change is this old, so that it never pins the journal
 * @param blockBytes the size of a run's blocks
 * @param transferChunkBytes the size of one piece of a background transfer
 * @param transferBytesPerSecond a fixed rate for a node's background transfer; with 0, the rate follows commit latency
 * @param moveDeadline the time in which a move aims to end. One that falls behind takes a share of a busy loop
 * @param failureTimeout the silence after which a worker is fenced; other waits are derived from it
 * @param collectionInterval how often the controller collects garbage
 * @param callTimeout how long one call of the job's code may keep the engine's thread, before it counts as hung
 * @param latencyObjective the job is unhealthy while an event has waited for longer than this
 * @param slowWorkersPercent the share of the fleet, and at least one worker, that may be kept from work for being slow; 0 for none
 * @param storeOutageBytes how much a worker may change while the store is away. The journal keeps all of it until the store is back
 */
public record Settings(
        Duration commitInterval,
        int commitBytes,
        long cacheBytes,
        long snapshotJournalBytes,
        Duration snapshotAge,
        int blockBytes,
        int transferChunkBytes,
        long transferBytesPerSecond,
        Duration moveDeadline,
        Duration failureTimeout,
        Duration collectionInterval,
        Duration callTimeout,
        Duration latencyObjective,
        int slowWorkersPercent,
        long storeOutageBytes) {

    /** What one event may write and emit, with its key. The event that fills a commit can add this much to it. */
    public static final int MAX_EVENT_BYTES = 8 << 20;

    /** What a commit may set aside, beyond its size, for values that are encoded only when it is sealed. */
    public static final int MAX_RESERVED_BYTES = 4 << 20;

    /** For a commit's restatement, and the headers of its sections and batches. */
    private static final int COMMIT_OVERHEAD_BYTES = 1 << 20;

    /** What is left of one append. */
    public static final int MAX_COMMIT_BYTES =
            Log.MAX_APPEND_BYTES - MAX_EVENT_BYTES - MAX_RESERVED_BYTES - COMMIT_OVERHEAD_BYTES;

    public static final Settings DEFAULTS = new Settings(
            Duration.ofMillis(25),
            2 << 20,
            512L << 20,
            32L << 20,
            Duration.ofSeconds(30),
            4096,
            256 << 10,
            // transferBytesPerSecond: a fixed rate makes the traffic of a move predictable. Off by default, since
            // pacing did as well without being told the link: at 200 Mbit/s a paced grow added 109 to 290 ms to p99,
            // one fixed at 12 MiB/s 244 to 350, and one with no limit 2,099 to 5,420. Turn it on to slow a move so
            // that it can be watched, or to keep to a share of a link. No gain over pacing was measured. See
            // journal/decisions/pacing.md.
            0,
            Duration.ofSeconds(150),
            Duration.ofMillis(1500),
            Duration.ofSeconds(5),
            Duration.ofSeconds(30));

    /** With the defaults for how trouble is judged and borne. */
    public Settings(
            Duration commitInterval,
            int commitBytes,
            long cacheBytes,
            long snapshotJournalBytes,
            Duration snapshotAge,
            int blockBytes,
            int transferChunkBytes,
            long transferBytesPerSecond,
            Duration moveDeadline,
            Duration failureTimeout,
            Duration collectionInterval,
            Duration callTimeout) {
        this(
                commitInterval,
                commitBytes,
                cacheBytes,
                snapshotJournalBytes,
                snapshotAge,
                blockBytes,
                transferChunkBytes,
                transferBytesPerSecond,
                moveDeadline,
                failureTimeout,
                collectionInterval,
                callTimeout,
                Duration.ofSeconds(5),
                5,
                2L << 30);
    }

    /** A worker's memory for all the input that it has asked for and not yet processed. */
    public long inputBytes() {
        return Math.clamp(cacheBytes / 2, 32L << 20, 256L << 20);
    }

    /** The size at which compaction aims for its largest files: 128 MiB by default. */
    public long sstFileBytes() {
        return 4 * snapshotJournalBytes;
    }

    /** How often a node looks for background work that has fallen due. */
    public Duration tickInterval() {
        return failureTimeout.dividedBy(30);
    }

    /** How long a rescale waits for its new owners to reach their sources. A client waits longer for its verdict. */
    public Duration introductionTimeout() {
        return Duration.ofMillis(Math.min(2 * failureTimeout.toMillis(), 3000));
    }

    public Duration heartbeatInterval() {
        return failureTimeout.dividedBy(6);
    }
}
