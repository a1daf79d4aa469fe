package dev.tidewater.engine.control;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.JobStatus.Role;
import java.util.List;
import java.util.stream.Stream;

/** Who is there to take ranges. */
final class Staff {
    private final ControlState state;
    private final Roster roster;

    Staff(ControlState state, Roster roster) {
        this.state = state;
        this.roster = roster;
    }

    /** Workers that are still leaving come first, because they have the state. */
    List<Term> forRescale(int wanted) {
        return fill(active(), wanted, List.of(Role.LEAVING, Role.SPARE));
    }

    /** The active workers, oldest first, cut down to a number or made up to it from other roles. */
    List<Term> fill(List<Term> active, int wanted, List<Role> roles) {
        Stream<Term> others = roles.stream()
                .flatMap(role -> state.members().stream()
                        .filter(member ->
                                member.role() == role && !state.isDismissed(member) && !state.isOutdated(member))
                        .map(Member::term)
                        .filter(roster::isResponsive));
        return Stream.concat(active.stream(), others).limit(wanted).toList();
    }

    List<Term> active() {
        return state.members().stream()
                .filter(member -> member.role() == Role.ACTIVE)
                .map(Member::term)
                .filter(roster::isAlive)
                .toList();
    }

    boolean hasOrphans() {
        return state.tenures().stream().anyMatch(tenure -> tenure.isCurrent() && !roster.isAlive(tenure.owner()));
    }

    int wanted() {
        return state.plan().wantedWorkers();
    }
}
