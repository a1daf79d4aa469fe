package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedOutputs;
import dev.tidewater.engine.controller.log.UnfinishedTerm;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.PendingOutputs;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Results that were still only in the journal when their ranges went on, and that Kafka has lost from it since, with their worker
 * gone too. Later results wait for them until an operator, who is told what is lost, gives them up.
 */
public final class UnpublishableOutputs {
    private final LeaderContext context;
    private final ClosingTerms closingTerms;

    public UnpublishableOutputs(LeaderContext context, ClosingTerms closingTerms) {
        this.context = context;
        this.closingTerms = closingTerms;
    }

    /** The terms whose journal partitions have lost their tails, or have been trimmed by somebody else. */
    public List<Term> inDamagedJournals() {
        return logged().unfinished().stream()
                .map(UnfinishedTerm::term)
                .filter(term -> closingTerms
                        .finisherOf(term)
                        .filter(OutputFinisher::hasLostOutputs)
                        .isPresent())
                .toList();
    }

    /** If the whole topic is lost: the terms whose results are in the memory neither of their worker nor of this leader. */
    public List<Term> inALostJournal(Predicate<Term> isResponsive) {
        return Stream.concat(
                        logged().owners().stream(),
                        logged().unfinished().stream().map(UnfinishedTerm::term))
                .distinct()
                .filter(term -> !isResponsive.test(term)
                        && closingTerms
                                .finisherOf(term)
                                .map(OutputFinisher::needsTheJournal)
                                .orElse(true))
                .toList();
    }

    /** As the subject of a sentence. */
    public String describe(List<Term> terms) {
        return terms.stream().map(this::describe).collect(Collectors.joining(" and "));
    }

    public void giveUp(Term term) {
        closingTerms.finisherOf(term).ifPresent(OutputFinisher::stop);
        logged().ownedBy(term).forEach(pending -> OutputInheritance.log(context, pending.with(PartitionSet.NONE)));
        logged().findUnfinished(term)
                .ifPresent(left ->
                        context.decisions().decide(new ControlEvent.TermUnfinished(left.with(PartitionSet.NONE))));
    }

    private String describe(Term term) {
        Optional<UnfinishedTerm> unfinished = logged().findUnfinished(term);
        List<PendingOutputs> pending = logged().ownedBy(term);
        long records = pending.stream()
                .mapToLong(PendingOutputs::maxRecords)
                .reduce(unfinished.map(UnfinishedTerm::maxRecords).orElse(0L), Math::max);
        PartitionSet partitions = pending.stream()
                .map(PendingOutputs::partitions)
                .reduce(unfinished.map(UnfinishedTerm::partitions).orElse(PartitionSet.NONE), PartitionSet::union);
        Admission admission = unfinished
                .map(UnfinishedTerm::admission)
                .orElseGet(() -> context.state().member(term).admission());
        return "up to " + records + " unpublished results of "
                + admission.info().id() + " for " + partitions;
    }

    private LoggedOutputs logged() {
        return context.state().outputs();
    }
}
