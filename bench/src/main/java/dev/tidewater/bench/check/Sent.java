package dev.tidewater.bench.check;

import dev.tidewater.bench.oracle.Event;
import org.jspecify.annotations.Nullable;

/** An event that waits for its answers, and a link in its meter's queue. */
final class Sent {
    final Event event;
    final long scheduledMicros;
    volatile @Nullable Sent next;

    /** How many stages have yet to answer it. */
    private int stagesLeft;

    Sent(Event event, long scheduledMicros, int stages) {
        this.event = event;
        this.scheduledMicros = scheduledMicros;
        this.stagesLeft = stages;
    }

    /** Each stage's results have a thread of their own. Returns whether this was the last stage. */
    synchronized boolean answerOneStage() {
        return --stagesLeft == 0;
    }
}
