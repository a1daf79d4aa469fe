package dev.tidewater.engine.journal;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Gaps;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.wire.WireFormat;
import java.util.Optional;

/**
 * Reads a partition of our own records in order, retrying until told to stop. Records of strangers are skipped.
 *
 * <p>Each {@link RecordPart} is visited like any record. The record that they make up is visited right after the part that completes it,
 * so a fence among its parts comes first. It has the offset of its first part, so whoever keeps that offset can read it again.
 */
public final class LogScan<T> {
    /** What a scan is for. */
    public interface Visitor<T> {
        /** Returns whether to go on. */
        boolean onRecord(long offset, T record);

        /** All records before this offset have been visited. Returns whether to go on. */
        default boolean onProgress(long nextOffset, long endOffset) {
            return true;
        }

        /** The records that are visited next were written under this leader epoch. */
        default void onLeaderEpoch(int epoch) {}

        /** A read failed and will be tried again. */
        default void onTrouble(String detail) {}

        /** The topic's name is now another's, unless a broker is behind. Returns whether to try again. */
        default boolean onRecreated() {
            return true;
        }

        /** A read failed, and not because of a trim. Returns whether to try again. */
        default boolean onFailure(Result.Failed<?> failed) {
            onTrouble(failed.detail());
            return failed.fault() != Result.Fault.RECREATED || onRecreated();
        }

        /** The next record has been deleted, which ends the scan. */
        void onTrimmed();
    }

    private static final int READ_BYTES = 1 << 20;

    private final Log log;
    private final Backoff backoff;
    private final Partition partition;
    private final WireFormat<T> format;
    private final Visitor<T> visitor;
    private final PartAssembler parts = new PartAssembler();

    private LogScan(Loop loop, Log log, Partition partition, WireFormat<T> format, Visitor<T> visitor) {
        this.log = log;
        this.backoff = new Backoff(loop);
        this.partition = partition;
        this.format = format;
        this.visitor = visitor;
    }

    public static <T> void start(
            Ports ports, Partition partition, WireFormat<T> format, long offset, Visitor<T> visitor) {
        start(ports.loop(), ports.log(), partition, format, offset, visitor);
    }

    public static <T> void start(
            Loop loop, Log log, Partition partition, WireFormat<T> format, long offset, Visitor<T> visitor) {
        new LogScan<>(loop, log, partition, format, visitor).readFrom(offset);
    }

    private void readFrom(long offset) {
        log.read(partition, offset, READ_BYTES, result -> {
            switch (Gaps.stopAtFirst(partition, offset, result)) {
                case Result.Ok<Records>(Records records) -> visit(records);
                case Result.Failed<Records> failed when failed.fault() == Result.Fault.TRIMMED -> visitor.onTrimmed();
                case Result.Failed<Records> failed -> {
                    if (visitor.onFailure(failed)) {
                        backoff.retry(failed.detail(), () -> readFrom(offset));
                    }
                }
            }
        });
    }

    private void visit(Records records) {
        backoff.succeeded();
        visitor.onLeaderEpoch(records.leaderEpoch());
        for (int i = 0; i < records.count(); i++) {
            Optional<T> record = format.decodeIfOurs(
                            records.data(), records.valueStarts()[i], records.valueLengths()[i])
                    .filter(it -> !(it instanceof Addressed addressed && addressed.isStrayIn(partition)));
            if (record.isPresent() && !visit(records.offsets()[i], record.get())) {
                return;
            }
        }
        if (visitor.onProgress(records.nextOffset(), records.endOffset())) {
            readFrom(records.nextOffset());
        }
    }

    private boolean visit(long offset, T record) {
        if (!visitor.onRecord(offset, record)) {
            return false;
        }
        if (!(record instanceof RecordPart part)) {
            return true;
        }
        return parts.add(offset, part)
                .flatMap(whole -> format.decodeIfOurs(whole.bytes(), 0, whole.bytes().length)
                        .map(joined -> visitor.onRecord(whole.firstOffset(), joined)))
                .orElse(true);
    }
}
