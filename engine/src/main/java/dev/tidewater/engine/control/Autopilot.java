package dev.tidewater.engine.control;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Stance;
import dev.tidewater.engine.scaling.Arrivals;
import dev.tidewater.engine.scaling.HotSpots;
import dev.tidewater.engine.scaling.LoadPolicy;
import dev.tidewater.engine.scaling.Scaling;
import dev.tidewater.engine.scaling.Schedule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Feeds the scaling policies with what workers report, and turns their advice into plans. */
final class Autopilot {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    /** With more than this many seconds of input waiting everywhere, rates show how fast workers are and not where load is. */
    private static final int SECONDS_OF_A_BACKLOG = 2;

    private final Council council;
    private final ControlState state;
    private final Roster roster;
    private final Plans plans;
    private final Staff staff;
    private final Scaling scaling;
    private final Arrivals arrivals = new Arrivals();
    private final Optional<LoadPolicy> load;
    private final HotSpots hotSpots;

    Autopilot(Council council, Roster roster, Plans plans, Scaling scaling) {
        this.council = council;
        this.state = council.state();
        this.roster = roster;
        this.plans = plans;
        this.staff = plans.staff();
        this.scaling = scaling;
        this.load = scaling.load().map(limits -> new LoadPolicy(limits, scaling.window()));
        this.hotSpots = new HotSpots(scaling.window());
    }

    void start() {
        if (scaling.schedule().isPresent() || load.isPresent() || scaling.spreadHotRanges()) {
            tick();
        }
    }

    JobStatus.Capacity capacity() {
        long now = wallMillis();
        // A machine that is switched off before its state has landed costs the job a failover.
        long busy = state.members().stream()
                .filter(member -> member.role() != Role.SPARE && !state.isDismissed(member))
                .filter(member -> roster.isAlive(member.term()) && roster.stanceOf(member.term()) != Stance.STOPPING)
                .count();
        int soon = scaling.schedule().map(schedule -> schedule.soonNeeded(now)).orElse(0);
        return new JobStatus.Capacity(
                scaling.describe(),
                Math.max((int) busy, Math.max(staff.wanted(), soon)),
                scaling.schedule()
                        .map(schedule -> schedule.next(now))
                        .map(next -> new JobStatus.Scheduled(next.atMillis(), next.workers())));
    }

    private void tick() {
        council.ports().loop().schedule(INTERVAL, this::tick);
        Map<Term, Long> rates = observe();
        // A new leader would take those that it has not heard yet for missing.
        if (!staff.hasHeardFromAll() || isAnyCommitStuck() || followSchedule() || followLoad()) {
            return;
        }
        long total = rates.values().stream().mapToLong(Long::longValue).sum();
        boolean telling = isSettled() && arrivals.backlog() <= SECONDS_OF_A_BACKLOG * total;
        if (scaling.spreadHotRanges() && telling && hotSpots.isDue(council.nanos(), rates)) {
            plans.enactWhenIntroduced(() -> Optional.of(staff.staying())
                    .filter(workers -> !workers.isEmpty() && workers.equals(staff.active()))
                    .map(workers -> plans.drafts().balance("spread hot ranges", staff.wanted(), workers))
                    .filter(plans::movesAnything));
        }
    }

    private Map<Term, Long> observe() {
        Map<Term, Long> rates = new TreeMap<>();
        List<RangeStatus> ranges = new ArrayList<>();
        for (Term term : staff.active()) {
            List<RangeStatus> own = state.tenuresOf(term)
                    .filter(Tenure::isCurrent)
                    .flatMap(tenure -> roster.statusOf(tenure).stream())
                    .toList();
            rates.put(term, own.stream().mapToLong(RangeStatus::eventsPerSecond).sum());
            ranges.addAll(own);
        }
        arrivals.observe(ranges);
        load.ifPresent(policy -> policy.observe(council.nanos(), arrivals.arrived(), arrivals.backlog()));
        return rates;
    }

    /**
     * A change is due if the job has not been sized since. That is in the control log, so a leader makes up for one that was
     * missed, and never overrules an operator who came after it.
     */
    private boolean followSchedule() {
        Optional<Schedule.Change> due = scheduled()
                .filter(change -> change.atMillis() > state.plan().sizedMillis())
                .filter(change ->
                        load.isPresent() ? change.workers() > staff.wanted() : change.workers() != staff.wanted());
        due.ifPresent(change -> resize("schedule", change.workers()));
        return due.isPresent();
    }

    private boolean followLoad() {
        int floor = scheduled().map(Schedule.Change::workers).orElse(0);
        int advice = load.map(policy -> policy.advise(council.nanos(), staff.wanted(), floor))
                .orElse(staff.wanted());
        if (advice == staff.wanted() || (advice < staff.wanted() && !isSettled())) {
            return false;
        }
        resize("load", advice);
        return true;
    }

    /** Spares that are still cold are left for later. */
    private void resize(String cause, int wanted) {
        long sizedMillis = state.plan().sizedMillis();
        plans.enactWhenIntroduced(() -> {
            List<Term> workers = Stream.of(
                            staff.staying(), staff.idle(Role.LEAVING, Stance.WARM), staff.idle(Role.SPARE, Stance.WARM))
                    .flatMap(terms -> staff.byId(terms).stream())
                    .limit(wanted)
                    .toList();
            boolean overruled = state.plan().sizedMillis() != sizedMillis;
            return overruled || (workers.isEmpty() && !staff.active().isEmpty())
                    ? Optional.empty()
                    : Optional.of(plans.drafts().balance(cause + ": rescale to " + wanted, wanted, workers));
        });
    }

    private Optional<Schedule.Change> scheduled() {
        return scaling.schedule().map(schedule -> schedule.latest(wallMillis()));
    }

    /** More workers would not help a sick broker, and a release that is stuck behind it gets a healthy worker fenced. */
    private boolean isAnyCommitStuck() {
        long limitMillis = council.settings().failureTimeout().toMillis() / 2;
        return staff.active().stream()
                .flatMap(term -> roster.reportOf(term).stream())
                .anyMatch(report -> report.stalledMillis() > limitMillis);
    }

    private boolean isSettled() {
        return state.tenures().stream().allMatch(tenure -> tenure.isCurrent() && roster.hasLanded(tenure));
    }

    private long wallMillis() {
        return council.ports().loop().wallMillis();
    }
}
