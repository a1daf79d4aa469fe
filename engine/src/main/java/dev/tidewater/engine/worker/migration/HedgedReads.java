package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.CoverageSink;
import dev.tidewater.engine.port.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Reads from the runs the misses that a source is slow to answer.
 *
 * <p>Most hesitations are a pause of the source's collector, and end before the store could answer. So the reads begin with the few oldest
 * misses, which hold up the range, and double for as long as no answer comes. The others wait here, and not in the store's queue, so that they
 * cost nothing once the source has answered.
 *
 * <p>A miss that has yet to be sent is read only while no answers come at all. Otherwise its source is merely busy.
 *
 * <p>A source that is slow but steady earns more patience, and its answers stop the doubling. Neither holds while events are so late that
 * they {@linkplain #press press}, or it would set the range's speed for as long as it trickled.
 */
final class HedgedReads {
    private static final long LOOK_NANOS = 20_000_000;

    /** Ages are counted in looks, so that a pause of this process is not taken for one of the source. */
    private static final int MIN_LOOKS = 3;

    private static final int MAX_LOOKS = 12;
    private static final int USUAL_ANSWERS_TO_WAIT = 4;
    private static final int MIN_READS = 4;
    private static final int MAX_READS = 128;

    private record Watched(RemoteMiss miss, long sinceLook) {}

    private final Loop loop;
    private final CoverageSink witness;
    private final FetchQueue unsent;

    /** Oldest first. Those that have been answered leave when they come to the front. */
    private final Deque<Watched> watched = new ArrayDeque<>();

    private final Deque<RemoteMiss> overdue = new ArrayDeque<>();
    private long usualAnswerNanos;
    private long looks;
    private long lastAnswerLook;
    private boolean isLookDue;
    private boolean closed;
    private boolean isPressed;
    private int reads;
    private int maxReads = MIN_READS;

    HedgedReads(Loop loop, CoverageSink witness, FetchQueue unsent) {
        this.unsent = unsent;
        this.loop = loop;
        this.witness = witness;
    }

    void watch(RemoteMiss miss) {
        watched.add(new Watched(miss, looks));
        lookLater();
    }

    /** Hears that misses wait for room to be sent. */
    void onHeldBack() {
        lookLater();
    }

    /** A source that answers is only busy. Many reads of the store would then take the processor time that events are short of. */
    void onAnsweredAfter(long nanos) {
        lastAnswerLook = looks;
        maxReads = isPressed ? maxReads : MIN_READS;
        usualAnswerNanos += (Math.min(nanos, MAX_LOOKS * LOOK_NANOS) - usualAnswerNanos) / 8;
    }

    void press(boolean pressed) {
        isPressed = pressed;
    }

    /** For a miss that no source is going to answer soon. */
    void readNow(RemoteMiss miss) {
        maxReads = MAX_READS;
        markOverdue(miss);
        startReads();
    }

    void readAllNow() {
        while (!watched.isEmpty()) {
            readNow(watched.remove().miss());
        }
        unsent.open().forEach(this::readNow);
    }

    void close() {
        closed = true;
    }

    private void lookLater() {
        if (!isLookDue && !closed) {
            isLookDue = true;
            loop.schedule(LOOK_NANOS, this::look);
        }
    }

    private void look() {
        isLookDue = false;
        looks++;
        overdue.removeIf(miss -> !miss.isOpen());
        maxReads = overdue.isEmpty() ? MIN_READS : Math.min(2 * maxReads, MAX_READS);
        int patience = Math.clamp(
                USUAL_ANSWERS_TO_WAIT * usualAnswerNanos / LOOK_NANOS, MIN_LOOKS, isPressed ? MIN_LOOKS : MAX_LOOKS);
        while (!watched.isEmpty()
                && (!watched.element().miss().isOpen()
                        || looks - watched.element().sinceLook() >= patience)) {
            markOverdue(watched.remove().miss());
        }
        if (looks - lastAnswerLook >= patience) {
            unsent.open().forEach(this::markOverdue);
        }
        startReads();
        if (!watched.isEmpty() || !overdue.isEmpty() || !unsent.isEmpty()) {
            lookLater();
        }
    }

    private void markOverdue(RemoteMiss miss) {
        if (miss.isOpen() && !miss.isHedged) {
            witness.saw(CoverageMark.FETCH_HEDGED);
            miss.isHedged = true;
            overdue.add(miss);
        }
    }

    private void startReads() {
        while (reads < maxReads && !overdue.isEmpty()) {
            RemoteMiss miss = overdue.remove();
            if (miss.isOpen()) {
                reads++;
                miss.fallback.read(
                        miss::isOpen,
                        pages -> {
                            miss.answer(pages);
                            onReadEnded();
                        },
                        () -> {
                            overdue.addFirst(miss);
                            onReadEnded();
                        });
            }
        }
    }

    private void onReadEnded() {
        reads--;
        startReads();
    }
}
