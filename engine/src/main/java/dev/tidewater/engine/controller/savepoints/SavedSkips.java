package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import java.util.List;
import java.util.Optional;

/** Carries the confirmed skips of records and timers through a savepoint, where they have yet to take effect. */
final class SavedSkips {
    private SavedSkips() {}

    /** @param parts the savepoint's. A skip that one of them has used is not for a timer which the job has set again */
    static List<Savepoint.Skip> in(ControlState state, List<Checkpoint> parts) {
        return state.remedies().standing().stream()
                .filter(applied ->
                        parts.stream().noneMatch(part -> part.skippedTimers().contains(applied.nonce())))
                .map(AppliedRemedy::remedy)
                .filter(Remedy.SkipRecord.class::isInstance)
                .map(Remedy.SkipRecord.class::cast)
                .filter(skip -> !skip.site().isTimer() || state.layout().has(Feature.SAVED_TIMER_SKIPS))
                .map(skip -> new Savepoint.Skip(
                        skip.site().stage(),
                        skip.site().partition().index(),
                        skip.site().offset(),
                        skip.deadLetter(),
                        skip.force(),
                        Optional.of(skip.site().timer()).filter(name -> !name.isEmpty())))
                .toList();
    }

    /** It leaves out a skip whose offset may now be another record's, whose timer may now be in another partition, or whose dead letter has nowhere to go. */
    static void orderAgain(LeaderContext context, Savepoint savepoint, JobTopology layout, Starts.Found starts) {
        for (Savepoint.Skip skip : savepoint.skips()) {
            int stage = layout.numberOf(skip.stage());
            if (stage < 0
                    || !(skip.timer().isPresent()
                            ? savepoint.inputs().get(stage).partitions()
                                    == layout.inputs().get(stage).partitions()
                            : starts.keepsOffsets(stage))
                    || (skip.deadLetter() && context.job().stages().get(stage).deadLetterTopic() == null)) {
                continue;
            }
            Partition partition = new Partition(layout.inputs().get(stage).topic(), skip.partition());
            CallSite site = skip.timer()
                    .map(timer -> new CallSite(skip.stage(), partition, skip.offset(), timer))
                    .orElseGet(() -> CallSite.ofRecord(skip.stage(), partition, skip.offset()));
            context.decisions()
                    .decide(new ControlEvent.RemedyApplied(new AppliedRemedy(
                            context.ports().random().nextLong(),
                            context.ports().loop().wallMillis(),
                            new Remedy.SkipRecord(site, skip.deadLetter(), skip.force()),
                            "The job of savepoint " + savepoint.id() + " had been told to skip " + site + ".")));
        }
    }
}
