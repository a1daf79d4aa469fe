package dev.tidewater.engine.time;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A partition's watermark at one offset, worked out only as far as somebody asks.
 *
 * <p>A record raises the watermark unless the job's function rejects it, and to find that out costs a {@link DryCall}. So the
 * records that may raise it are kept as a chain of <em>candidates</em>. A question about the watermark judges them from the highest
 * down. The first that is accepted <em>settles</em> it, and those below are never judged. Every answer is the one that judging
 * each record in turn would give.
 *
 * <p>{@link #millis}, {@link #hasReached} and {@link #raisedTo} may run the job's function, so that must not be running.
 */
public final class Watermark {
    /** A record that may raise the watermark. */
    interface Candidate {
        boolean isAccepted();

        /** Says that an answer rests on its time. */
        void onUsed();
    }

    public static final Watermark NONE = of(WatermarkRule.NONE);

    /** Bounds the batches that a chain keeps in memory, and the calls that one question can cost if all are rejected. */
    static final int MAX_CANDIDATES = 64;

    private static final Comparator<Watermark> HIGHEST_FIRST =
            Comparator.<Watermark>comparingLong(link -> link.candidateMillis).reversed();

    private enum Judgement {
        OPEN,
        ACCEPTED,
        REJECTED
    }

    private final long candidateMillis;
    private Judgement judgement = Judgement.OPEN;

    /** These two are null once it is settled. */
    private @Nullable Watermark previous;

    private @Nullable Candidate candidate;
    private int chainLength;
    private long atLeast;
    private long atMost;

    private Watermark(long atLeast, long atMost, long candidateMillis) {
        this.atLeast = atLeast;
        this.atMost = atMost;
        this.candidateMillis = candidateMillis;
    }

    public static Watermark of(long millis) {
        return new Watermark(millis, millis, millis);
    }

    public long millis() {
        judgeDownTo(WatermarkRule.NONE);
        return atLeast;
    }

    /** Whether an event of this time is late. Only candidates that would make it so are judged. */
    public boolean hasReached(long millis) {
        if (!knowsWhetherItHasReached(millis)) {
            judgeDownTo(millis);
        }
        return millis <= atLeast;
    }

    /** Whether {@link #hasReached} is sure to run no function. */
    public boolean knowsWhetherItHasReached(long millis) {
        return millis <= atLeast || millis > atMost;
    }

    public boolean isSettled() {
        return previous == null;
    }

    public long atLeast() {
        return atLeast;
    }

    public long atMost() {
        return atMost;
    }

    /** This very one, if the time is known to be no gain. */
    public Watermark raisedTo(long millis) {
        return hasReached(millis) ? this : of(millis);
    }

    /** Whether nothing says yet if the function accepts the record that led to this watermark. */
    public boolean awaitsJudgement() {
        return !isSettled() && judgement == Judgement.OPEN;
    }

    /** Says that the real call for that record has succeeded, which spares it a dry one. */
    public void onAccepted() {
        if (awaitsJudgement()) {
            judgement = Judgement.ACCEPTED;
        }
    }

    /** The watermark after a record that raises it to this time if it is accepted. */
    Watermark raisedIfAccepted(long millis, Candidate record) {
        if (chainLength >= MAX_CANDIDATES) {
            judgeDownTo(WatermarkRule.NONE);
        }
        if (millis <= atLeast) {
            return this;
        }
        Watermark next = new Watermark(atLeast, Math.max(atMost, millis), millis);
        next.previous = this;
        next.candidate = record;
        next.chainLength = chainLength + 1;
        return next;
    }

    /** Afterwards it is settled, or else known to be below the floor. */
    private void judgeDownTo(long floor) {
        if (isSettled()) {
            return;
        }
        List<Watermark> links = new ArrayList<>(chainLength);
        Watermark settled = this;
        while (settled.previous != null) {
            links.add(settled);
            settled = settled.previous;
        }
        // Of records with one time, only the first raises the watermark, so that goes first.
        Collections.reverse(links);
        links.sort(HIGHEST_FIRST);
        for (Watermark link : links) {
            if (link.candidateMillis <= settled.atLeast) {
                break;
            }
            if (link.candidateMillis < floor) {
                atMost = link.candidateMillis;
                return;
            }
            if (link.isAccepted()) {
                Objects.requireNonNull(link.candidate).onUsed();
                settleAt(link.candidateMillis);
                return;
            }
        }
        settleAt(settled.atLeast);
    }

    private boolean isAccepted() {
        if (judgement == Judgement.OPEN) {
            judgement = Objects.requireNonNull(candidate).isAccepted() ? Judgement.ACCEPTED : Judgement.REJECTED;
        }
        return judgement == Judgement.ACCEPTED;
    }

    private void settleAt(long millis) {
        atLeast = millis;
        atMost = millis;
        previous = null;
        candidate = null;
        chainLength = 0;
    }
}
