package dev.tidewater.engine.port;

import java.util.OptionalInt;

/**
 * What a partition shows of one producer id. The broker's producer state and the records can each outlive the other: the
 * state outlasts deleted records, but expires, and is lost when a replica is rebuilt from a log that no longer has them.
 *
 * @param end the partition's end at a moment before the trace was taken, so every batch that it does not cover lies after this
 * @param lastSequence the producer's last sequence, which is replicated
 * @param remembered whether that comes from the broker's producer state, and is therefore exact. Otherwise it comes from the
 *     records between the given floor and the end
 * @param deletedOffsets if it is not remembered, how many offsets are gone from the log between the last batch found (or else
 *     the floor) and the end. Any of them may have been the producer's
 */
public record ProducerTrace(Position end, OptionalInt lastSequence, boolean remembered, long deletedOffsets) {
    public static ProducerTrace remembered(Position end, int lastSequence) {
        return new ProducerTrace(end, OptionalInt.of(lastSequence), true, 0);
    }

    /** Makes a trace from the batches that a partition has left, which it must be given in order. */
    public static final class Scan {
        private final Position end;
        private long nextOffset;
        private OptionalInt lastSequence = OptionalInt.empty();
        private long deletedOffsets;

        /**
         * @param logStart the partition's first offset
         * @param floorEpochEnd where the first leader epoch after the floor's begins. A broker answers with the log's start if that
         *     place has been deleted, and with -1 if it does not know
         */
        public Scan(Position floor, Position end, long logStart, long floorEpochEnd) {
            this.end = end;
            if (floor.equals(Position.END)) {
                this.nextOffset = end.offset();
            } else if (floor.topicId().contradicts(end.topicId())) {
                this.nextOffset = 0;
            } else if (floor.leaderEpoch() == end.leaderEpoch()) {
                this.nextOffset = floor.offset();
            } else {
                // A later leader may have begun below the floor. If that part of the log is gone, it may have begun
                // anywhere.
                this.nextOffset = floorEpochEnd > logStart ? Math.min(floor.offset(), floorEpochEnd) : 0;
            }
        }

        public long nextOffset() {
            return nextOffset;
        }

        /** @param ownLastSequence present if the batch is the producer's */
        public void onBatch(long baseOffset, long endOffset, OptionalInt ownLastSequence) {
            if (endOffset <= nextOffset || baseOffset >= end.offset()) {
                return;
            }
            deletedOffsets += Math.max(0, baseOffset - nextOffset);
            nextOffset = endOffset;
            if (ownLastSequence.isPresent()) {
                lastSequence = ownLastSequence;
                deletedOffsets = 0;
            }
        }

        public ProducerTrace finish() {
            return new ProducerTrace(end, lastSequence, false, deletedOffsets + Math.max(0, end.offset() - nextOffset));
        }
    }
}
