package dev.tidewater.engine.control;

import dev.tidewater.engine.checkpoint.RecoveryPoint;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Stance;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** What a leader has heard from each open term. None of it is logged: a new leader hears it again. */
final class Roster {
    /** One term. */
    static final class Presence {
        long deadlineNanos;
        int disconnects;
        boolean failed;

        /** The assignment that it should have, and since when it has been without it. */
        long neededVersion;

        long behindSinceNanos = Long.MAX_VALUE;

        /** Whether it has ever shown this leader the assignment that it should have. */
        boolean hasCaughtUp;

        /** Since when its journal partition has been well while its commit has been stuck. */
        long wellSinceNanos = Long.MAX_VALUE;

        boolean probing;

        private long serial;
        private Optional<Report> report = Optional.empty();

        Optional<Report> report() {
            return report;
        }
    }

    private final Council council;
    private final Map<Term, Presence> presences = new HashMap<>();

    Roster(Council council) {
        this.council = council;
    }

    Presence of(Term term) {
        return presences.computeIfAbsent(term, it -> {
            Presence presence = new Presence();
            // It needs time to find this leader, or to start its term.
            presence.deadlineNanos = council.nanos() + 2 * council.failureTimeoutNanos();
            presence.neededVersion = council.state().version();
            return presence;
        });
    }

    /** Takes a heartbeat unless it is out of date. A report from before the logged recovery point would hide spans. */
    boolean accept(Member member, Message.Heartbeat heartbeat) {
        Presence presence = of(member.term());
        if (presence.failed
                || heartbeat.serial() <= presence.serial
                || heartbeat.report().recoveryPoint().commit()
                        < member.recoveryPoint().commit()) {
            return false;
        }
        presence.serial = heartbeat.serial();
        presence.report = Optional.of(heartbeat.report());
        presence.deadlineNanos = council.nanos() + council.failureTimeoutNanos();
        presence.disconnects = 0;
        return true;
    }

    /** Stops listening to a term, and returns where to start closing it. */
    RecoveryPoint giveUpOn(Member member) {
        Presence presence = of(member.term());
        presence.failed = true;
        return presence.report.map(Report::recoveryPoint).orElse(member.recoveryPoint());
    }

    void forget(Term term) {
        presences.remove(term);
    }

    boolean isAlive(Term term) {
        return council.state().findMember(term).isPresent() && !of(term).failed;
    }

    /** Whether it has shown that it can be given work. */
    boolean isResponsive(Term term) {
        return isAlive(term) && of(term).report.isPresent() && of(term).deadlineNanos > council.nanos();
    }

    Optional<Report> reportOf(Term term) {
        return Optional.ofNullable(presences.get(term)).flatMap(Presence::report);
    }

    /** One that has not reported yet is taken to be staying. */
    Stance stanceOf(Term term) {
        return reportOf(term).map(Report::stance).orElse(Stance.WARM);
    }

    Optional<RangeStatus> statusOf(Tenure tenure) {
        return reportOf(tenure.owner()).stream()
                .flatMap(report -> report.ranges().stream())
                .filter(status -> status.epoch().equals(tenure.epoch()))
                .findFirst();
    }

    boolean hasLanded(Tenure tenure) {
        return tenure.adopted()
                && statusOf(tenure)
                        .filter(status -> status.phase() == RangeStatus.Phase.SETTLED)
                        .isPresent();
    }
}
