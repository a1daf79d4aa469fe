package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.ProducerTrace;
import java.util.Optional;

/** What a search from a floor shows about a producer's next records. */
record Findings(ProducerTrace trace, Position floor) {
    /** How many records the partition has from this sequence on. It is negative if the partition lacks earlier ones. */
    int aheadOf(int nextSequence) {
        // Sequences have 31 bits, so this extends the sign of their difference.
        return (trace.lastSequence().orElse(nextSequence - 1) + 1 - nextSequence) << 1 >> 1;
    }

    /** Why it does not prove that the partition never had the rest, if it does not. */
    Optional<String> lostEvidence(long producerId) {
        if (trace.remembered()) {
            return Optional.empty();
        }
        if (!isSameLog()) {
            return Optional.of(
                    floor.topicId().contradicts(trace.end().topicId())
                            ? "the topic was deleted and created again"
                            : "its log has been cut back from offset " + floor.offset()
                                    + ", as after an unclean leader election");
        }
        String orLower = floor.leaderEpoch() == trace.end().leaderEpoch() ? "" : ", or where a new leader began,";
        return trace.deletedOffsets() == 0
                ? Optional.empty()
                : Optional.of("the broker has forgotten producer " + producerId + ", and records after offset "
                        + floor.offset() + orLower + " have been deleted or compacted");
    }

    /** How many of these records can have been where the evidence is gone. */
    long inDoubtAmong(long maybeWritten) {
        return isSameLog() ? Math.min(maybeWritten, trace.deletedOffsets()) : maybeWritten;
    }

    /** Whatever was written before a batch that the trace found does not matter, wherever it went. */
    private boolean isSameLog() {
        return trace.lastSequence().isPresent()
                || (!floor.topicId().contradicts(trace.end().topicId())
                        && floor.offset() <= trace.end().offset());
    }
}
