package dev.tidewater.engine.journal.output;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Moment;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * How long a publisher may act on evidence that a partition lacks a batch. If every commit or search outlasted its evidence, nothing
 * would ever be sent, so then the evidence keeps longer. One slow one does not show that, since a pause of this process
 * looks the same, and what was found before a pause is truly old.
 */
final class AbsenceProofLifetime {
    static final long USUAL_NANOS = Duration.ofSeconds(10).toNanos();

    private final Loop loop;
    private long keepsNanos = USUAL_NANOS;
    private boolean lastSearchWasSlow;
    private boolean commitsAreInTime = true;

    /** When a slow commit counted, if no quick one has since. */
    private OptionalLong slowCommitNanos = OptionalLong.empty();

    AbsenceProofLifetime(Loop loop) {
        this.loop = loop;
    }

    /** A suspension shows only as a jump between the clocks, and after any jump the age is unknown. */
    boolean isOver(AbsenceProof evidence) {
        return Moment.now(loop).mayBeLaterThan(evidence.moment(), keepsNanos);
    }

    /** Goes back to the usual lifetime, if that has been enough for this evidence. */
    void onUsed(AbsenceProof evidence) {
        if (loop.nanos() - evidence.moment().nanos() <= USUAL_NANOS) {
            keepsNanos = USUAL_NANOS;
            lastSearchWasSlow = false;
        }
    }

    /** Two commits that were on their way together count as one, since one pause makes both slow. */
    void onCommitCounted(AbsenceProof sealed) {
        long sealedNanos = sealed.moment().nanos();
        long tookNanos = loop.nanos() - sealedNanos;
        if (tookNanos <= USUAL_NANOS) {
            slowCommitNanos = OptionalLong.empty();
        } else if (slowCommitNanos.isEmpty()) {
            slowCommitNanos = OptionalLong.of(loop.nanos());
        } else if (sealedNanos - slowCommitNanos.getAsLong() >= 0 && tookNanos > keepsNanos) {
            keepsNanos *= 2;
            slowCommitNanos = OptionalLong.of(loop.nanos());
        }
        commitsAreInTime = !isOver(sealed);
    }

    /** Whether the last commit counted soon enough to be evidence. */
    boolean areCommitsInTime() {
        return commitsAreInTime;
    }

    /** A search ends when its fence check has passed. */
    void onSearchEnded(AbsenceProof began) {
        long tookNanos = loop.nanos() - began.moment().nanos();
        boolean slow = tookNanos > USUAL_NANOS;
        if (!slow) {
            keepsNanos = USUAL_NANOS;
        } else if (lastSearchWasSlow && tookNanos > keepsNanos) {
            keepsNanos *= 2;
        }
        lastSearchWasSlow = slow;
    }
}
