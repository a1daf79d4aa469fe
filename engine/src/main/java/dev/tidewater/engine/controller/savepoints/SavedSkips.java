package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import java.util.List;

/** Carries the confirmed skips of records through a savepoint, where they have yet to take effect. */
final class SavedSkips {
    private SavedSkips() {}

    static List<Savepoint.Skip> in(ControlState state) {
        return state.remedies().standing().stream()
                .map(AppliedRemedy::remedy)
                .filter(Remedy.SkipRecord.class::isInstance)
                .map(Remedy.SkipRecord.class::cast)
                .filter(skip -> !skip.site().isTimer())
                .map(skip -> new Savepoint.Skip(
                        skip.site().stage(),
                        skip.site().partition().index(),
                        skip.site().offset(),
                        skip.deadLetter(),
                        skip.force()))
                .toList();
    }

    /** It leaves out a skip whose offset may now be another record's, or whose dead letter has nowhere to go. */
    static void orderAgain(LeaderContext context, Savepoint savepoint, JobTopology layout, Starts.Found starts) {
        for (Savepoint.Skip skip : savepoint.skips()) {
            int stage = layout.numberOf(skip.stage());
            if (stage < 0
                    || !starts.keepsOffsets(stage)
                    || (skip.deadLetter() && context.job().stages().get(stage).deadLetterTopic() == null)) {
                continue;
            }
            Partition partition = new Partition(layout.inputs().get(stage).topic(), skip.partition());
            CallSite site = CallSite.ofRecord(skip.stage(), partition, skip.offset());
            context.decisions()
                    .decide(new ControlEvent.RemedyApplied(new AppliedRemedy(
                            context.ports().random().nextLong(),
                            context.ports().loop().wallMillis(),
                            new Remedy.SkipRecord(site, skip.deadLetter(), skip.force()),
                            "The job of savepoint " + savepoint.id() + " had been told to skip " + site + ".")));
        }
    }
}
