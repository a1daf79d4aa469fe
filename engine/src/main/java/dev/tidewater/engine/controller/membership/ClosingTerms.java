package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.journal.output.ExcessSearches;
import dev.tidewater.engine.journal.output.OutputRecovery;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Reachability;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The terms that this leader is closing. Nobody can take over a term's ranges, or its worker's id, until it is closed, so
 * one that is stuck is logged and shown in the status.
 */
public final class ClosingTerms {
    private static final Logger LOG = LoggerFactory.getLogger(ClosingTerms.class);
    private static final long MOST_OUTPUT_BYTES = 64 << 20;

    /** Twice what a worker leaves unpublished before it waits. */
    private static final int COMMITS_TO_HOLD = 8;

    private static final int MOST_PROBED = 16;

    private final LeaderContext context;
    private final TermCloser.Shared shared;
    private final Reachability reachability;
    private final Map<Term, TermCloser> closers = new TreeMap<>();
    private final Map<Term, String> logged = new HashMap<>();

    public ClosingTerms(LeaderContext context) {
        this.context = context;
        this.reachability = new Reachability(
                context.ports().loop(),
                context.settings().failureTimeout(),
                context.ports().log()::extent);
        this.shared = new TermCloser.Shared(new SharedBudget(), new ExcessSearches(context.ports()));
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
        Objects.requireNonNull(closers.get(term)).resume(member.resumptions());
    }

    public void onJoin(Message.Join join) {
        closers.values().forEach(closer -> closer.onJoin(join));
    }

    public void onDisconnect(Address peer) {
        closers.values().forEach(closer -> closer.onDisconnect(peer));
    }

    /** For a term that has ended. Returns whether it was being closed. */
    public boolean forget(Term term) {
        logged.remove(term);
        return closers.remove(term) != null;
    }

    /** None while an operator's answer is on its way to the finisher, so that no doubt is answered twice. */
    public List<OutputDoubt> doubtsOf(Member member) {
        TermCloser closer = closers.get(member.term());
        return closer != null && closer.hasTaken(member.resumptions()) ? closer.doubts() : List.of();
    }

    /** Those of which it is not known whether their journals have lost commits, since an output does not answer or results may be on their way to one. */
    public List<Term> awaitingOutputs() {
        return closers.entrySet().stream()
                .filter(closer -> closer.getValue().awaitsAnOutput())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Passes on what operators have decided, and logs each problem when it begins or changes. */
    public void tick() {
        List.copyOf(closers.values()).forEach(TermCloser::endIfReady);
        context.decisions()
                .noteUnreached(closers.values().stream()
                        .flatMap(closer -> closer.findAwaited(context.settings().failureTimeout()).stream())
                        .distinct()
                        .limit(MOST_PROBED)
                        .filter(reachability::failsToReach)
                        .toList());
        closers.forEach((term, closer) -> {
            List<Resumption> resumptions = context.state().member(term).resumptions();
            if (!closer.hasTaken(resumptions)) {
                context.decisions().whenDurable(() -> closer.resume(resumptions));
            }
            problemOf(term)
                    .map(Problem::text)
                    .filter(problem -> !problem.equals(logged.put(term, problem)))
                    .ifPresent(problem -> LOG.warn("{}", problem));
        });
    }

    public List<Problem> problems() {
        return closers.keySet().stream()
                .flatMap(term -> problemOf(term).stream())
                .toList();
    }

    private Optional<Problem> problemOf(Term term) {
        return Optional.ofNullable(closers.get(term))
                .flatMap(TermCloser::problem)
                .map(why -> why.prefixed(
                        "the failover of " + idOf(term) + " is blocked, and its ranges are down: the controller "));
    }

    private String idOf(Term term) {
        return context.state().member(term).id();
    }

    /** A blocked output can have every worker fenced at once, so their closers share one budget. */
    private final class SharedBudget implements OutputRecovery.Budget {
        @Override
        public long roomBytes() {
            long enoughBytes = (long) COMMITS_TO_HOLD * context.settings().commitBytes();
            return Math.min(enoughBytes, MOST_OUTPUT_BYTES / Math.max(1, closers.size()));
        }

        @Override
        public boolean isExhausted() {
            return closers.values().stream().mapToLong(TermCloser::heldBytes).sum() > 2 * MOST_OUTPUT_BYTES;
        }
    }
}
