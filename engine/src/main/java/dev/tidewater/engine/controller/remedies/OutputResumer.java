package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedTails;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.ClosingTerms;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.ReportWatch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.OutputDoubt.Kind;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Resumption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Handles {@link Remedy.ResumeOutput}, by logging a {@link Resumption} for each doubt that is reported just then. The leader
 * fences a term that has one, so a finisher carries it out, and it ends with that finisher. A lost journal takes no fence,
 * so while it is being replaced the term carries it out itself.
 */
final class OutputResumer {
    private static final int MAX_LISTED = 20;

    record Blocked(Admission publisher, OutputDoubt doubt) {
        Term term() {
            return publisher.term();
        }
    }

    private final LeaderContext context;
    private final HeartbeatTracker heartbeats;
    private final ReportWatch doubting;
    private final ClosingTerms closingTerms;
    private final JournalReplacer journalReplacer;

    OutputResumer(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            ClosingTerms closingTerms,
            JournalReplacer journalReplacer) {
        this.journalReplacer = journalReplacer;
        this.context = context;
        this.heartbeats = heartbeats;
        this.doubting = heartbeats.watch(report -> !report.outputDoubts().isEmpty());
        this.closingTerms = closingTerms;
    }

    void assess(Remedy.ResumeOutput remedy, PendingAssessment then) {
        assess(remedy, new HashMap<>(), then);
    }

    /** Starts again after each producer id that it gets, since the doubts may have changed meanwhile. */
    private void assess(Remedy.ResumeOutput remedy, Map<Term, Long> newIds, PendingAssessment then) {
        List<Blocked> blocked = find(remedy);
        Optional<String> refusal = refusal(remedy, blocked);
        Optional<Term> lackingId = blocked.stream()
                .filter(it -> it.doubt().needsNewProducerId())
                .map(it -> it.publisher().term())
                .filter(term -> !newIds.containsKey(term))
                .findFirst();
        if (refusal.isPresent()) {
            then.accept(new Assessment.Refused(refusal.get()));
        } else if (lackingId.isEmpty()) {
            then.accept(new Assessment.Possible(consequence(remedy, blocked), () -> {
                blocked.forEach(it -> decide(remedy, it, newIds));
                acceptIfOnlyLosses(blocked);
            }));
        } else {
            context.ports().log().newProducerId(then.guarding(result -> {
                switch (result) {
                    case Result.Failed<Long> failed ->
                        then.accept(new Assessment.Refused(failed.detail() + "; try again"));
                    case Result.Ok<Long>(Long id) -> {
                        newIds.put(lackingId.get(), context.state().layout().producerIdFrom(id));
                        assess(remedy, newIds, then);
                    }
                }
            }));
        }
    }

    /** A doubt that needs only a floor leaves nothing to choose, and {@link HarmlessDoubts} is about to end it. */
    private List<Blocked> find(Remedy.ResumeOutput remedy) {
        return findAll().stream()
                .filter(each ->
                        remedy.covers(each.doubt().partition()) && !each.doubt().needsOnlyAFloor())
                .toList();
    }

    List<Blocked> findAll() {
        Stream<Blocked> open = Stream.concat(doubting.terms().stream(), closingTerms.open().stream())
                .distinct()
                .sorted()
                .map(context.state()::member)
                .flatMap(member -> doubtsOf(member).stream().map(doubt -> new Blocked(member.admission(), doubt)));
        Stream<Blocked> ended = context.state().outputs().unfinished().stream()
                .flatMap(left -> closingTerms.doubtsOf(left.term(), left.resumptions()).stream()
                        .map(doubt -> new Blocked(left.admission(), doubt)));
        return Stream.concat(open, ended).toList();
    }

    private List<OutputDoubt> doubtsOf(Member member) {
        boolean ownerPublishes = member.resumptions().isEmpty()
                || (journalReplacer.isUnderWay() && heartbeats.isUpToDate(member.term()));
        if (!heartbeats.isResponsive(member.term()) || !ownerPublishes) {
            return closingTerms.doubtsOf(member.term(), member.resumptions());
        }
        return heartbeats.reportOf(member.term()).map(Report::outputDoubts).orElse(List.of());
    }

    private static Optional<String> refusal(Remedy.ResumeOutput remedy, List<Blocked> blocked) {
        if (blocked.isEmpty()) {
            return Optional.of("nothing that writes to " + remedy.topic()
                    + remedy.partition().map(index -> "-" + index).orElse("")
                    + " is waiting for this choice; see 'tidewater status'");
        }
        if (recordsIn(blocked) > remedy.maxRecords().orElse(Long.MAX_VALUE)) {
            return Optional.of(count(recordsIn(blocked)) + " in doubt is more than the "
                    + remedy.maxRecords().orElseThrow() + " that were allowed");
        }
        return blocked.stream()
                .filter(it -> !remedy.skip() && it.doubt().kind() == Kind.RECORD_REFUSED)
                .map(it -> it.doubt().partition() + " refuses a record, which is already being resent every second."
                        + " Change the topic's settings, or skip the record")
                .findFirst();
    }

    private String consequence(Remedy.ResumeOutput remedy, List<Blocked> blocked) {
        String records = count(recordsIn(blocked));
        StringBuilder text = new StringBuilder(
                remedy.skip()
                        ? "Skipping may lose up to " + records + " of " + remedy.topic() + ", and duplicates none."
                        : "Resending may duplicate up to " + records + " of " + remedy.topic() + ", and skips none.");
        blocked.stream()
                .limit(MAX_LISTED)
                .forEach(it -> text.append("\n  " + it.doubt().partition() + ", "
                        + count(it.doubt().records()) + " from "
                        + it.publisher().info().id() + ": "
                        + it.doubt().detail() + "."));
        if (blocked.size() > MAX_LISTED) {
            text.append("\n  And ").append(blocked.size() - MAX_LISTED).append(" more like these.");
        }
        text.append('\n');
        if (blocked.stream().anyMatch(it -> it.doubt().kind() == Kind.TAIL_LOST)) {
            text.append("The records that Kafka acknowledged and then lost stay lost. ");
        }
        String restarted = blocked.stream()
                .map(Blocked::publisher)
                .filter(admission -> heartbeats.isAlive(admission.term()))
                .map(admission -> admission.info().id())
                .distinct()
                .collect(Collectors.joining(", "));
        if (!restarted.isEmpty()) {
            text.append("The ranges of ").append(restarted).append(" fail over, as after a restart. ");
        }
        if (blocked.stream().anyMatch(it -> remedy.skip() || it.doubt().needsNewProducerId())) {
            text.append(
                    "Publishing goes on when no earlier request can still arrive. Behind a worker that died, that takes"
                            + " twice the topic's message.timestamp.before.max.ms, so usually ten minutes. ");
        }
        return text.append("All state is kept.").toString();
    }

    private void decide(Remedy.ResumeOutput remedy, Blocked blocked, Map<Term, Long> newIds) {
        OutputDoubt doubt = blocked.doubt();
        Term term = blocked.publisher().term();
        long producerId = doubt.needsNewProducerId() ? Objects.requireNonNull(newIds.get(term)) : doubt.producerId();
        resume(blocked, producerId, remedy.skip() ? doubt.records() : 0);
    }

    /** The operator has been told that these tails stay lost, so they need no second remedy. Losses are accepted only all at once. */
    private void acceptIfOnlyLosses(List<Blocked> blocked) {
        LoggedTails tails = context.state().tails();
        List<Partition> lost =
                tails.lostOutputs().stream().map(Receipt::partition).toList();
        List<Partition> told = blocked.stream()
                .map(Blocked::doubt)
                .filter(doubt -> doubt.kind() == Kind.TAIL_LOST)
                .map(OutputDoubt::partition)
                .toList();
        if (!lost.isEmpty() && told.containsAll(lost) && tails.lostCommits().isEmpty()) {
            context.decisions().decide(new ControlEvent.LossesAccepted(List.of()));
        }
    }

    void resume(Blocked blocked, long producerId, long skippedRecords) {
        OutputDoubt doubt = blocked.doubt();
        long nextSequence = doubt.firstSequence() + skippedRecords;
        context.decisions()
                .decide(new ControlEvent.OutputResumed(
                        blocked.term(), new Resumption(doubt.partition(), producerId, nextSequence, doubt.end())));
    }

    private static long recordsIn(List<Blocked> blocked) {
        return blocked.stream().mapToLong(it -> it.doubt().records()).sum();
    }

    private static String count(long records) {
        return records + (records == 1 ? " record" : " records");
    }
}
