package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.autoscale.Debouncer;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.Admissions;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Readiness;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows workers as they fail, stop and join. Ranges with no owner get one at once. Otherwise the job is running meanwhile, so
 * those that stop or join together are gathered into one plan.
 */
final class JoinsAndLeaves {
    private final LeaderContext context;
    private final ControlState state;
    private final Plans plans;
    private final Candidates candidates;
    private final Proposer proposer;
    private final SharedFailover sharedFailover;
    private final Admissions admissions;
    private final Restarts restarts;
    private final boolean useAllWorkers;
    private final BiConsumer<Member, String> fence;
    private final Debouncer<Term> stops;
    private final Debouncer<Term> joins;
    private final Debouncer<Term> hurriedJoins;
    private final PlanSpacing failovers;
    private final PlanSpacing returns;
    private final Map<Term, Long> toldToQuitNanos = new HashMap<>();
    private final long inheritedPlan;
    private boolean mayHaveInheritedAnIdleWorker = true;

    JoinsAndLeaves(
            LeaderContext context,
            Plans plans,
            Admissions admissions,
            Restarts restarts,
            boolean useAllWorkers,
            BiConsumer<Member, String> fence) {
        this.context = context;
        this.state = context.state();
        this.plans = plans;
        this.candidates = plans.candidates();
        this.proposer = plans.proposer();
        this.sharedFailover = plans.sharedFailover();
        this.admissions = admissions;
        this.restarts = restarts;
        this.useAllWorkers = useAllWorkers;
        this.fence = fence;
        this.inheritedPlan = state.plan().number();
        Duration unit = context.settings().failureTimeout();
        this.stops = new Debouncer<>(unit, unit.multipliedBy(7));
        this.hurriedJoins = new Debouncer<>(unit.dividedBy(2), unit.multipliedBy(2));
        this.failovers = new PlanSpacing(unit.toNanos() / 3);
        this.returns = new PlanSpacing(unit.toNanos());
        this.joins = new Debouncer<>(unit.multipliedBy(2), unit.multipliedBy(20));
    }

    void tick() {
        sharedFailover.tick(fence);
        boolean mayEvenOut = !candidates.hasStoreBacklog();
        // First, or a plan that fills a vacancy would give such a worker whatever evens out the load.
        if (mayEvenOut && !candidates.hasOrphans() && returns.isDue(context.nanos())) {
            takeBack(restarts.returned(sharedFailover.needsEvening()));
        }
        Set<Term> stopping = candidates.stopping();
        // A spare has nothing to hand over, and a fence tells it so.
        letGo(stopping, Role.SPARE, "it is stopping");
        List<Term> staying = candidates.staying();
        boolean allStopping = stops.isComplete(Set.copyOf(having(stopping, Role.ACTIVE)), false, context.nanos());
        boolean vacancies = staying.size() < room();
        List<Term> warm = vacancies ? candidates.idle(Role.SPARE, Readiness.WARM) : List.of();
        boolean moreComing =
                vacancies && !candidates.idle(Role.SPARE, Readiness.WARMING).isEmpty();
        boolean allJoined = joins.isComplete(Set.copyOf(warm), moreComing, context.nanos());
        toldToQuitNanos.keySet().retainAll(stopping);
        if (!stopping.isEmpty() && staying.isEmpty() && anyone(1).isEmpty()) {
            if (candidates.hasHeardFromAll()
                    && haveQuit(having(stopping, Role.ACTIVE))
                    && (allStopping || candidates.active().isEmpty())) {
                letGo(stopping, Role.ACTIVE, "it is stopping, and no worker is left to take its ranges");
                letGo(stopping, Role.LEAVING, "it is stopping, and no worker is left to take its state");
            }
        } else if (candidates.hasOrphans()) {
            rehome(staying);
        } else if (!having(stopping, Role.ACTIVE).isEmpty()) {
            if (allStopping) {
                plans.enactWhenIntroduced(this::drain);
            }
        } else if (mayEvenOut && !sharedFailover.isUnderWay(staying)) {
            if (sharedFailover.needsEvening()) {
                plans.enactWhenIntroduced(this::evenOut);
            } else if (staying.size() > room()) {
                plans.enactWhenIntroduced(this::surplus);
            } else if (vacancies && returns.isDue(context.nanos())) {
                fillVacancies(staying, allJoined || staying.size() + warm.size() >= room());
            }
        }
        if (mayEvenOut && mayHaveInheritedAnIdleWorker && candidates.hasHeardFromAll() && !candidates.hasOrphans()) {
            mayHaveInheritedAnIdleWorker = shareWithIdleWorkers().isPresent();
            plans.enactWhenIntroduced(this::shareWithIdleWorkers);
        }
    }

    private void takeBack(List<Term> returned) {
        if (!returned.isEmpty()) {
            returns.onPlan(context.nanos());
            List<Term> workers = proposer.workersWith(returned, room());
            sharedFailover.goOnWith(workers);
            plans.enact(
                    proposer.bringIn(subjectFor(returned) + " back with state", wantedWith(workers), workers), true);
        }
    }

    private String subjectFor(List<Term> workers) {
        return workers.size() == 1 ? state.member(workers.getFirst()).id() + " is" : workers.size() + " workers are";
    }

    private void fillVacancies(List<Term> staying, boolean isWorthAPlan) {
        if (plans.isHurried() && !useAllWorkers) {
            List<Term> workers = candidates.fillingVacancies(staying, candidates.wanted());
            // Spares that wake from a stall need no admission, but those that were fenced in it are just behind them.
            Set<Term> spares = workers.stream().skip(staying.size()).collect(Collectors.toSet());
            boolean isQuiet = hurriedJoins.isComplete(spares, false, context.nanos()) && admissions.isQuiet();
            if (!spares.isEmpty() && (workers.size() == candidates.wanted() || isQuiet)) {
                plans.enact(joined(workers), true);
            }
        } else if (isWorthAPlan) {
            plans.enactWhenIntroduced(this::growth);
        }
    }

    private void rehome(List<Term> staying) {
        if (staying.isEmpty()) {
            List<Term> workers = restarts.toStartOn(room());
            if (!workers.isEmpty() && (workers.stream().anyMatch(plans.holdings()::hasLeftovers) || !share(staying))) {
                plans.enact(joined(workers), true);
            }
        } else if (restarts.areMoreFailing(staying) || !failovers.isDue(context.nanos())) {
            // One plan will take all their ranges.
            return;
        } else if (staying.stream().allMatch(candidates::isOutdated)) {
            // None of them may take what newer code has held, so somebody else must, even if that makes one too many.
            int count = Math.max(staying.size() + 1, candidates.wanted());
            List<Term> workers = candidates.fill(staying, count, List.of(Role.SPARE, Role.LEAVING));
            plans.enact(proposer.failover(workers, workers).wanting(wantedWith(workers)), true);
        } else {
            failovers.onPlan(context.nanos());
            // An outdated worker is given none of the lost ranges, so it cannot share them.
            if (staying.stream().anyMatch(candidates::isOutdated) || !share(staying)) {
                int count = Math.max(staying.size(), candidates.wanted());
                Proposal.Change failover = proposer.failover(staying, candidates.fillingVacancies(staying, count));
                plans.enact(failover.wanting(wantedWith(failover.workers())), true);
            }
        }
    }

    /** Returns whether the lost ranges are worth sharing. */
    private boolean share(List<Term> survivors) {
        Optional<Proposal.Change> failover = sharedFailover.begin(survivors);
        failover.ifPresent(change -> plans.enact(change.wanting(wantedWith(change.workers())), false));
        return failover.isPresent();
    }

    private Optional<Proposal.Change> evenOut() {
        List<Term> workers = sharedFailover.toKeep(room());
        return sharedFailover.needsEvening() && !candidates.hasOrphans() && !workers.isEmpty()
                ? Optional.of(proposer.resize(SharedFailover.LANDED, wantedWith(workers), workers))
                : Optional.empty();
    }

    /** The job still wants as many workers, so one that restarts takes its share back. */
    private Optional<Proposal.Change> drain() {
        List<Term> staying = candidates.staying();
        List<Term> leaving = having(candidates.stopping(), Role.ACTIVE);
        List<Term> workers = staying.isEmpty()
                ? anyone(candidates.wanted())
                : candidates.fillingVacancies(staying, candidates.wanted());
        if (leaving.isEmpty() || workers.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(proposer.balance(subjectFor(leaving) + " stopping", wantedWith(workers), workers));
    }

    /**
     * A leader can die between replacing a worker and fencing it. If that worker then reports to the next leader, the job has one
     * too many. Until all have reported, the one too many may well be dead.
     */
    private Optional<Proposal.Change> surplus() {
        List<Term> staying = candidates.staying();
        if (staying.size() <= room() || !candidates.hasHeardFromAll()) {
            return Optional.empty();
        }
        Set<Term> owners = candidates.owners();
        List<Term> workers = staying.stream()
                .sorted(Comparator.comparing((Term term) -> !owners.contains(term))
                        .thenComparing(candidates::isOutdated))
                .limit(room())
                .toList();
        sharedFailover.keepAsSpares(
                staying.stream().filter(term -> !workers.contains(term)).toList());
        return Optional.of(proposer.balance("a replaced worker is back", candidates.wanted(), workers));
    }

    /**
     * If no spare took the place of such a worker, the job has as many as it wants, but that one owns nothing. An operator's merge
     * can leave a worker with nothing too, and is not undone.
     */
    private Optional<Proposal.Change> shareWithIdleWorkers() {
        List<Term> staying = candidates.staying();
        Set<Term> owners = candidates.owners();
        boolean onlyFailovers =
                state.plan().number() == inheritedPlan || state.plan().reason().equals(Proposer.FAILOVER);
        if (!onlyFailovers
                || state.plan().reason().startsWith(Proposer.MERGE)
                || candidates.hasOrphans()
                || staying.size() > room()
                || !staying.equals(candidates.active())
                || staying.stream().allMatch(term -> owners.contains(term) || candidates.isOutdated(term))) {
            return Optional.empty();
        }
        return Optional.of(proposer.balance("a replaced worker is back", candidates.wanted(), staying))
                .filter(change -> change.layout().stream().anyMatch(placement -> !owners.contains(placement.owner())));
    }

    private Optional<Proposal.Change> growth() {
        List<Term> staying = candidates.staying();
        List<Term> workers = Stream.concat(staying.stream(), candidates.idle(Role.SPARE, Readiness.WARM).stream())
                .limit(room())
                .toList();
        return workers.size() > staying.size() ? Optional.of(joined(workers)) : Optional.empty();
    }

    private Proposal.Change joined(List<Term> workers) {
        String count = workers.size() + (useAllWorkers ? "" : " of " + candidates.wanted());
        String reason = count + " workers are here";
        return candidates.hasOrphans()
                ? proposer.balance(reason, wantedWith(workers), workers)
                : proposer.bringIn(reason, wantedWith(workers), workers);
    }

    private List<Term> anyone(int most) {
        return candidates.fill(List.of(), most, List.of(Role.SPARE, Role.LEAVING));
    }

    private int room() {
        return useAllWorkers ? Integer.MAX_VALUE : candidates.wanted();
    }

    private int wantedWith(List<Term> workers) {
        return useAllWorkers ? workers.size() : candidates.wanted();
    }

    private List<Term> having(Set<Term> terms, Role role) {
        return terms.stream()
                .filter(term -> state.member(term).role() == role)
                .sorted()
                .toList();
    }

    /**
     * Tells the last workers to publish what they have, and says whether they have had the time. The controllers may be stopped as
     * soon as those have exited, and days later Kafka may be unable to tell a finisher whether a last batch was written.
     */
    private boolean haveQuit(List<Term> last) {
        for (Term term : last) {
            Member member = state.member(term);
            if (toldToQuitNanos.putIfAbsent(term, context.nanos()) == null) {
                context.exchange()
                        .send(
                                member.address(),
                                new Message.Quit(member.admission().nonce()));
            }
        }
        long graceNanos = context.settings().failureTimeout().toNanos() / 2;
        return toldToQuitNanos.values().stream().allMatch(told -> context.nanos() - told >= graceNanos);
    }

    private void letGo(Set<Term> stopping, Role role, String why) {
        having(stopping, role).forEach(term -> fence.accept(state.member(term), why));
    }
}
