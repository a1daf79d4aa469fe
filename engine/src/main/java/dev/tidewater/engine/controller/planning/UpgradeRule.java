package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.placement.Placement;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes keys pass from older code to newer and never back. In the middle of an upgrade some workers are outdated: they
 * cannot read what the others write. They go on with what they hold, but a plan may give them only keys that the same
 * schema holds now, which are therefore keys that newer code has never had.
 */
final class UpgradeRule {
    private UpgradeRule() {}

    /** Sends elsewhere whatever a change would give to the wrong worker. */
    static Proposal enforce(ControlState state, Proposal.Change change) {
        Map<Term, Integer> upToDate = new TreeMap<>();
        change.workers().stream()
                .filter(term -> !state.isOutdated(state.member(term)))
                .forEach(term -> upToDate.put(term, 0));
        if (upToDate.size() == change.workers().size()) {
            return change;
        }
        change.layout().forEach(placement -> upToDate.computeIfPresent(placement.owner(), (_, count) -> count + 1));
        List<Placement> layout = new ArrayList<>();
        for (Placement placement : change.layout()) {
            List<Term> owners = state.ownersOf(placement.range());
            if (upToDate.containsKey(placement.owner()) || haveSchemaOf(state, owners, placement.owner())) {
                layout.add(placement);
            } else if (upToDate.isEmpty()) {
                return new Proposal.Impossible("no worker that would be left can read the state of " + placement.range()
                        + "; start one with the newest code first");
            } else {
                Term owner = owners.stream()
                        .filter(upToDate::containsKey)
                        .findFirst()
                        .orElseGet(() -> Collections.min(upToDate.entrySet(), Map.Entry.comparingByValue())
                                .getKey());
                upToDate.merge(owner, 1, Integer::sum);
                layout.add(new Placement(placement.range(), owner));
            }
        }
        return new Proposal.Change(change.reason(), change.wanted(), change.workers(), change.drained(), layout);
    }

    private static boolean haveSchemaOf(ControlState state, List<Term> owners, Term worker) {
        JobSchema schema = state.member(worker).code().schema();
        return owners.stream()
                .allMatch(owner -> state.findMember(owner)
                        .filter(it -> it.code().schema().equals(schema))
                        .isPresent());
    }
}
