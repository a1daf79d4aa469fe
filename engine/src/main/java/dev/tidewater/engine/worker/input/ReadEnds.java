package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a range and its predecessors have seen of their partition, which every further read must agree with. The broker
 * checks the log before a read's offset, by the {@linkplain #epochToName epoch that the read names}. From there on, this class
 * checks the epochs of the records that come. A joined range needs that, since some of its keys have been further.
 *
 * @param ends oldest epoch first, and none before the range's next read
 */
record ReadEnds(List<LeaderEpochEnd> ends) {
    static final ReadEnds NONE = new ReadEnds(List.of());

    int epochToName() {
        return ends.isEmpty() ? Records.NO_EPOCH : ends.getFirst().leaderEpoch();
    }

    long furthest() {
        long furthest = ends.isEmpty() ? 0 : Long.MIN_VALUE;
        for (LeaderEpochEnd end : ends) {
            furthest = Math.max(furthest, end.offset());
        }
        return furthest;
    }

    /** Whether records show by themselves that they continue the log that was seen, whatever their read named. */
    boolean areContinuedBy(Records records) {
        return ends.isEmpty() || records.leaderEpoch() == epochToName();
    }

    /** An end at which the log cannot have had its epoch, if it now has these records. */
    Optional<LeaderEpochEnd> contradictedBy(InputBatch batch) {
        Records records = batch.records();
        int epoch = records.leaderEpoch();
        for (LeaderEpochEnd end : ends) {
            boolean beganBefore = epoch > end.leaderEpoch() && batch.firstOffset() < end.offset();
            boolean lastedUntil =
                    epoch != Records.NO_EPOCH && epoch < end.leaderEpoch() && records.nextOffset() >= end.offset();
            if (beganBefore || lastedUntil) {
                return Optional.of(end);
            }
        }
        return Optional.empty();
    }

    /** These and the end of a read that agrees with them, which stands for all that it has passed. */
    ReadEnds after(Records records) {
        long next = records.nextOffset();
        List<LeaderEpochEnd> kept = new ArrayList<>(1);
        for (LeaderEpochEnd end : ends) {
            if (end.offset() > next) {
                kept.add(end);
            }
        }
        if (records.leaderEpoch() != Records.NO_EPOCH) {
            kept.add(new LeaderEpochEnd(
                    next, records.leaderEpoch(), records.seal().lastBatch()));
        }
        return new ReadEnds(LeaderEpochEnd.from(next, kept));
    }
}
