package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedTails;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.remedies.OutputResumer.Blocked;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Report;
import java.util.List;
import java.util.Optional;

/** Resumes the outputs in which no record is in doubt, so that nobody has to choose between resending and skipping none. */
final class HarmlessDoubts {
    private final LeaderContext context;
    private final HeartbeatTracker heartbeats;
    private final OutputResumer resumer;
    private boolean awaitsProducerId;

    HarmlessDoubts(LeaderContext context, HeartbeatTracker heartbeats, OutputResumer resumer) {
        this.context = context;
        this.heartbeats = heartbeats;
        this.resumer = resumer;
    }

    void tick() {
        List<Blocked> all = resumer.findAll();
        for (Blocked blocked : all) {
            if (blocked.doubt().needsOnlyAFloor()) {
                resumer.resume(blocked, blocked.doubt().producerId(), 0);
            }
        }
        if (!awaitsProducerId && findAccepted(all).isPresent()) {
            awaitsProducerId = true;
            context.ports().log().newProducerId(this::onProducerId);
        }
    }

    /** All of one term's doubts are resumed together, since its finisher could not tell that their records were never sent. */
    private void onProducerId(Result<Long> result) {
        awaitsProducerId = false;
        List<Blocked> all = resumer.findAll();
        Optional<Blocked> first = findAccepted(all);
        if (result instanceof Result.Ok<Long>(Long id) && first.isPresent()) {
            long producerId = context.state().layout().producerIdFrom(id);
            all.stream()
                    .filter(blocked -> blocked.term().equals(first.get().term()) && isAccepted(blocked))
                    .forEach(blocked -> resumer.resume(blocked, producerId, 0));
        }
    }

    private Optional<Blocked> findAccepted(List<Blocked> all) {
        return all.stream().filter(this::isAccepted).findFirst();
    }

    /** Whether the worker has itself reported the lost tail, and an operator has accepted every loss of that partition. */
    private boolean isAccepted(Blocked blocked) {
        if (!blocked.doubt().needsOnlyAcceptance()) {
            return false;
        }
        Partition partition = blocked.doubt().partition();
        LoggedTails tails = context.state().tails();
        List<Receipt> reported = heartbeats.reportOf(blocked.term()).map(Report::lostOutputs).orElse(List.of()).stream()
                .filter(receipt -> receipt.partition().equals(partition))
                .toList();
        return !reported.isEmpty()
                && reported.stream().allMatch(tails::isKnownLost)
                && tails.lostOutputs().stream()
                        .noneMatch(receipt -> receipt.partition().equals(partition));
    }
}
