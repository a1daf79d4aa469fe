package dev.tidewater.engine.controller.status;

import dev.tidewater.api.Job;
import dev.tidewater.engine.protocol.JobTopology;
import java.util.List;

/** How long the events that each stage has just processed had waited, so that a backlog does not become young again in the next stage. */
final class PassedOnAges {
    private final List<List<Integer>> senders;

    /** In nanoseconds, by stage. What a stage has passed on may show in the next one's input a round later. */
    private long[] ofThisRound;

    private long[] ofLastRound;

    PassedOnAges(Job job) {
        this.senders = JobTopology.sendersByStage(job);
        this.ofThisRound = new long[senders.size()];
        this.ofLastRound = new long[senders.size()];
    }

    void beginRound() {
        ofLastRound = ofThisRound;
        ofThisRound = new long[senders.size()];
    }

    void note(int stage, long ageNanos) {
        ofThisRound[stage] = Math.max(ofThisRound[stage], ageNanos);
    }

    long ageOnArrivalAt(int stage) {
        long oldest = 0;
        for (int sender : senders.get(stage)) {
            oldest = Math.max(oldest, Math.max(ofThisRound[sender], ofLastRound[sender]));
        }
        return oldest;
    }
}
