package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.protocol.Remedy;

/** Handles {@link Remedy.WorkerGone}. The word holds for the worker's present term, and not for a later one under the same id. */
final class GoneWorkers {
    private final LeaderContext context;
    private final HeartbeatTracker heartbeats;

    GoneWorkers(LeaderContext context, HeartbeatTracker heartbeats) {
        this.context = context;
        this.heartbeats = heartbeats;
    }

    Assessment assess(Remedy.WorkerGone remedy) {
        return context.state().members().stream()
                .filter(member -> member.id().equals(remedy.worker()))
                .findFirst()
                .map(this::assess)
                .orElseGet(() -> new Assessment.Refused("the job has no worker " + remedy.worker()
                        + ", so nothing waits for it; see 'tidewater status'"));
    }

    private Assessment assess(Member member) {
        if (heartbeats.isAlive(member.term())) {
            return new Assessment.Refused("the job still takes " + member.id()
                    + " for alive. If its machine has only just gone, try again in a few seconds");
        }
        return new Assessment.Possible(
                "The failover of " + member.id()
                        + " stops waiting for results that its process may still hold, so be sure that the machine at "
                        + member.address()
                        + " is off, and not paused or cut off. No loss is accepted: the failover still stops if the outputs show one.",
                () -> context.decisions().decide(new ControlEvent.TermGone(member.term())));
    }
}
