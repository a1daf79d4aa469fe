package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.Optional;

/** Follows one partition of a broadcast table from its start. It waits at a key whose schema is being looked up. */
final class TableReader<K, V> {
    /** Workers that began earlier would have rows that later ones lack. */
    static final String LOST_ITS_START =
            "retention or a purge has deleted its first records, so rows may be missing. Write the whole table to a new topic"
                    + " with cleanup.policy=compact, and upgrade the job to read that";

    private static final int READ_BYTES = 256 << 10;
    private static final Duration SCHEMA_PAUSE = Duration.ofMillis(20);

    /** Far less than any sound topic keeps its tombstones. */
    private static final long MAX_SILENCE_MILLIS = Duration.ofMinutes(10).toMillis();

    /** The reading of the whole topic. */
    interface Owner<K, V> {
        /** Once it is not, the reader stops. */
        boolean isCurrent();

        /** If not, the reader pauses until {@link TableReader#resume}. */
        default boolean wantsMoreOf(int partition) {
            return true;
        }

        /** The reader waits before a row for as long as there is one. */
        Optional<UnknownSchemaException> pendingSchemaOf(Row<K, V> row);

        void onRow(Row<K, V> row);

        /** Compaction has removed records just before an offset. It is said before the rows of the same read. */
        void onGap(int partition, long untilOffset);

        /** The reader's offset has moved. */
        void onRead();

        /** The reader may have missed a tombstone. */
        void reload();

        void giveUp(String why);
    }

    private final BroadcastTable<K, V> table;
    private final Partition partition;
    private final Ports ports;
    private final Owner<K, V> owner;
    private final Backoff backoff;
    private long offset;
    private boolean hasMetGaps;
    private boolean isPaused;
    private boolean isHeldBack;
    private long heardMillis;

    /** Where the partition ended at the first read, and which leader served that. */
    private long firstEnd;

    private int firstEpoch;
    private Optional<Problem> pendingSchema = Optional.empty();

    TableReader(BroadcastTable<K, V> table, Partition partition, Ports ports, Owner<K, V> owner) {
        this.table = table;
        this.partition = partition;
        this.ports = ports;
        this.owner = owner;
        this.backoff = new Backoff(ports.loop());
        this.heardMillis = ports.loop().wallMillis();
    }

    Partition partition() {
        return partition;
    }

    /** The owner has had every record before this offset, and no other. */
    long offset() {
        return offset;
    }

    boolean hasMetGaps() {
        return hasMetGaps;
    }

    /** Whether its last read gave nothing. Short of the partition's end, that shows an open transaction. */
    boolean isHeldBack() {
        return isHeldBack;
    }

    Optional<String> failure() {
        return backoff.problem();
    }

    Optional<Problem> pendingSchema() {
        return pendingSchema;
    }

    void read() {
        ports.log().read(partition, offset, READ_BYTES, result -> {
            if (owner.isCurrent()) {
                onAnswer(result);
            }
        });
    }

    void resume() {
        if (isPaused && owner.isCurrent() && owner.wantsMoreOf(partition.index())) {
            isPaused = false;
            read();
        }
    }

    private void onAnswer(Result<Records> result) {
        switch (result) {
            case Result.Failed<Records>(Result.Fault fault, String detail)
            when fault == Result.Fault.UNAVAILABLE -> backoff.retry(detail, this::read);
            case Result.Failed<Records>(Result.Fault fault, String detail) ->
                owner.giveUp(fault == Result.Fault.TRIMMED ? LOST_ITS_START : detail);
            case Result.Ok<Records>(Records records)
            when records.oversized().stream().anyMatch(cut -> cut.keyBytes() > Records.Oversized.KEPT_BYTES) ->
                owner.giveUp("it has a record with a long key that is too large to read; replace that row,"
                        + " and lower the topic's max.compaction.lag.ms so that Kafka removes the record");
            case Result.Ok<Records> _
            when offset > 0 && ports.loop().wallMillis() - heardMillis > MAX_SILENCE_MILLIS -> owner.reload();
            case Result.Ok<Records>(Records records) when mayLackOldTombstones(records) -> owner.reload();
            case Result.Ok<Records>(Records records) -> {
                backoff.succeeded();
                isHeldBack = records.nextOffset() == offset;
                if (offset == 0) {
                    firstEnd = records.endOffset();
                    firstEpoch = records.servingEpoch();
                }
                heardMillis = ports.loop().wallMillis();
                records.flaws().stream().filter(Records.Flaw::isRemoval).forEach(gap -> {
                    hasMetGaps = true;
                    owner.onGap(partition.index(), gap.until());
                });
                passOn(records, 0);
            }
        }
    }

    /** Each replica is compacted by itself, so this one may have lost the tombstone of a row that the first still had. */
    private boolean mayLackOldTombstones(Records records) {
        return offset > 0
                && records.servingEpoch() != firstEpoch
                && records.flaws().stream().anyMatch(flaw -> flaw.isRemoval() && flaw.from() < firstEnd);
    }

    private void passOn(Records records, int from) {
        pendingSchema = Optional.empty();
        for (int index = from; index < records.count() && owner.isCurrent(); index++) {
            // A record with no key is no row, and a compacted topic takes none.
            if (records.keyLengths()[index] >= 0 && !passOnOrWait(records, index)) {
                return;
            }
        }
        moveTo(records.nextOffset());
        isPaused = true;
        resume();
    }

    private boolean passOnOrWait(Records records, int index) {
        Row<K, V> row = new Row<>(table, partition.index(), records, index);
        Optional<UnknownSchemaException> pending = owner.pendingSchemaOf(row);
        if (pending.isEmpty()) {
            owner.onRow(row);
            return true;
        }
        pendingSchema = pending.get()
                .reason()
                .map(why ->
                        InputProblem.SCHEMA_PENDING.of(table.topic(), "waiting at " + row + " for a schema: " + why));
        ports.loop().schedule(SCHEMA_PAUSE, () -> passOn(records, index));
        moveTo(row.offset);
        return false;
    }

    private void moveTo(long next) {
        offset = next;
        if (owner.isCurrent()) {
            owner.onRead();
        }
    }
}
