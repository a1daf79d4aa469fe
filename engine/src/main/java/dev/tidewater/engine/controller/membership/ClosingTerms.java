package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.log.UnfinishedTerm;
import dev.tidewater.engine.journal.output.ExcessSearches;
import dev.tidewater.engine.journal.output.OutputRecovery;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Reachability;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The terms that this leader is closing. Nobody can take over a term's ranges, or its worker's id, until it is closed, so
 * one that is stuck is logged and shown in the status. So is one that has ended, and whose last results are stuck.
 */
public final class ClosingTerms {
    private static final Logger LOG = LoggerFactory.getLogger(ClosingTerms.class);
    private static final long MAX_OUTPUT_BYTES = 64 << 20;

    /** Twice what a worker leaves unpublished for one partition before it waits. */
    private static final int COMMITS_TO_HOLD = 8;

    private static final int MAX_PROBED = 16;

    private final LeaderContext context;
    private final TermCloser.Shared shared;
    private final UnfinishedTerms unfinished;
    private final Reachability reachability;
    private final Map<Term, TermCloser> closers = new TreeMap<>();
    private final Map<Term, String> logged = new HashMap<>();

    public ClosingTerms(LeaderContext context) {
        this.context = context;
        this.reachability = new Reachability(
                context.ports().loop(),
                context.settings().failureTimeout(),
                context.ports().log()::extent);
        SharedBudget budget = new SharedBudget();
        ExcessSearches searches = new ExcessSearches(context.ports());
        this.unfinished = new UnfinishedTerms(
                context, term -> new OutputFinisher(context, term.admission(), term.from(), budget, searches));
        this.shared = new TermCloser.Shared(budget, searches, new ScopeFinder(context), unfinished);
    }

    /** All that has been decided about the member must be durable. */
    public void close(Member member, RecoveryPoint from, TermCloser.LastHeard heard, TermCloser.Sequel sequel) {
        Term term = member.term();
        closers.put(
                term, TermCloser.close(context, member.admission(), from, heard, shared, (closings, fenceOffset) -> {
                    if (forget(term)) {
                        sequel.onClosed(closings, fenceOffset);
                    }
                }));
        Objects.requireNonNull(closers.get(term)).finisher().resume(member.resumptions());
    }

    public void onJoin(Message.Join join) {
        closersOf(Admissions.replacedBy(join, context.state())).forEach(closer -> closer.onJoin(join));
    }

    public void onDisconnect(Address peer) {
        closersOf(context.state().membersAt(peer).map(Member::term)).forEach(closer -> closer.onDisconnect(peer));
    }

    private List<TermCloser> closersOf(Stream<Term> terms) {
        return terms.flatMap(term -> Stream.ofNullable(closers.get(term))).toList();
    }

    /** For a term that has ended. Returns whether it was being closed. */
    public boolean forget(Term term) {
        logged.remove(term);
        return closers.remove(term) != null;
    }

    /** Those that have yet to end. */
    public Set<Term> open() {
        return closers.keySet();
    }

    /** @see OutputFinisher#doubts */
    public List<OutputDoubt> doubtsOf(Term term, List<Resumption> resumptions) {
        return finisherOf(term).map(finisher -> finisher.doubts(resumptions)).orElse(List.of());
    }

    /** The terms, with their workers, of which it is not known whether their journals have lost commits, since an output does not answer or results may be on their way to one. */
    public Map<Term, String> awaitingOutputs() {
        Map<Term, String> workers = new TreeMap<>();
        closers.forEach((term, closer) -> {
            if (closer.awaitsAnOutput()) {
                workers.put(term, idOf(term));
            }
        });
        for (UnfinishedTerm left : context.state().outputs().unfinished()) {
            if (unfinished
                    .find(left.term())
                    .filter(OutputFinisher::awaitsAnOutput)
                    .isPresent()) {
                workers.put(left.term(), left.admission().info().id());
            }
        }
        return workers;
    }

    /** Passes on what operators have decided, and logs each problem when it begins or changes. */
    public void tick() {
        List.copyOf(closers.values()).forEach(TermCloser::tick);
        unfinished.tick();
        Duration timeout = context.settings().failureTimeout();
        Stream<Partition> awaited = Stream.concat(
                closers.values().stream().flatMap(closer -> closer.findAwaited(timeout).stream()),
                unfinished.finishers().stream().flatMap(finisher -> finisher.findAwaited(timeout).stream()));
        context.decisions()
                .noteUnreached(awaited.distinct()
                        .limit(MAX_PROBED)
                        .filter(reachability::failsToReach)
                        .toList());
        closers.forEach((term, closer) ->
                closer.finisher().tick(context.state().member(term).resumptions()));
        List<Term> terms = terms().toList();
        logged.keySet().retainAll(Set.copyOf(terms));
        for (Term term : terms) {
            problemOf(term)
                    .map(Problem::text)
                    .filter(problem -> !problem.equals(logged.put(term, problem)))
                    .ifPresent(problem -> LOG.warn("{}", problem));
        }
    }

    public List<Problem> problems() {
        return terms().flatMap(term -> problemOf(term).stream()).toList();
    }

    Optional<OutputFinisher> finisherOf(Term term) {
        return Optional.ofNullable(closers.get(term)).map(TermCloser::finisher).or(() -> unfinished.find(term));
    }

    private Stream<Term> terms() {
        return Stream.concat(
                closers.keySet().stream(),
                context.state().outputs().unfinished().stream().map(UnfinishedTerm::term));
    }

    private Optional<Problem> problemOf(Term term) {
        TermCloser closer = closers.get(term);
        return closer == null
                ? unfinished.problemOf(term)
                : closer.problem()
                        .map(why -> why.prefixed("the failover of " + idOf(term)
                                + " is blocked, and its ranges are down: the controller "));
    }

    private String idOf(Term term) {
        return context.state().member(term).id();
    }

    /** A blocked output can have every worker fenced at once, so their closers share one budget. */
    private final class SharedBudget implements OutputRecovery.Budget {
        @Override
        public long roomBytes() {
            long enoughBytes = (long) COMMITS_TO_HOLD * context.settings().commitBytes();
            return Math.min(
                    enoughBytes,
                    MAX_OUTPUT_BYTES
                            / Math.max(
                                    1, closers.size() + unfinished.finishers().size()));
        }

        @Override
        public boolean isExhausted() {
            return Stream.concat(closers.values().stream().map(TermCloser::finisher), unfinished.finishers().stream())
                            .mapToLong(OutputFinisher::heldBytes)
                            .sum()
                    > 2 * MAX_OUTPUT_BYTES;
        }
    }
}
