package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedTails;
import dev.tidewater.engine.controller.membership.ClosingTerms;
import dev.tidewater.engine.controller.membership.UnpublishableOutputs;
import dev.tidewater.engine.journal.output.EndSearch;
import dev.tidewater.engine.journal.output.ExcessSearches;
import dev.tidewater.engine.journal.output.StampLifetimes;
import dev.tidewater.engine.journal.output.TruncationMonitor;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Receipt;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Goes on watching what terms that have ended had published, reports the tails that outputs and journals have lost, and handles
 * {@link dev.tidewater.engine.protocol.Remedy.AcceptLoss}. Nothing can bring such a tail back, so a loss stays in the status until an operator has seen it.
 */
public final class LostTails implements TruncationMonitor.Holder {
    private static final int TIMEOUTS_PER_SURVEY = 3;
    private static final int MAX_LISTED = 10;
    private static final long NO_PRODUCER = -1;
    private static final String COMMAND = "'tidewater accept-loss'";

    private final LeaderContext context;
    private final ClosingTerms closingTerms;
    private final UnpublishableOutputs unpublishable;
    private final ExcessSearches searches;
    private final StampLifetimes lifetimes;
    private final FiledTails filed;
    private final Set<LoggedTails.Unchecked> checking = new HashSet<>();

    /** When each that a late batch may yet reach was last seen to have none. */
    private final Map<LoggedTails.Unchecked, Long> answeredMillis = new HashMap<>();

    /** The late ends that need no more asking. They leave the control log a whole term at a time. */
    private final Map<Term, Set<LoggedTails.Unchecked>> settled = new HashMap<>();

    /** The lost receipts for whose partitions this leader has made, or is making, a new one. */
    private final Set<Receipt> replaced = new HashSet<>();

    private final Set<Partition> surveying = new HashSet<>();

    public LostTails(LeaderContext context, ClosingTerms closingTerms) {
        this.context = context;
        this.closingTerms = closingTerms;
        this.unpublishable = new UnpublishableOutputs(context, closingTerms);
        this.searches = new ExcessSearches(context.ports());
        this.lifetimes = new StampLifetimes(context.ports().log());
        this.filed = new FiledTails(context, lifetimes, this::onExcess);
    }

    public void start() {
        new TruncationMonitor(context.ports(), this).start(interval());
        checkEnds();
    }

    public void onReport(Report report) {
        report.lostOutputs().stream().filter(it -> !tails().isKnownLost(it)).forEach(this::onLost);
        List<Receipt> unwatched = report.unjournaledReceipts().stream()
                .filter(it -> !tails().isWatched(it) && !tails().isKnownLost(it))
                .toList();
        if (!unwatched.isEmpty()) {
            context.decisions().decide(new ControlEvent.TailsLeft(unwatched, List.of()));
        }
    }

    /** Makes a receipt for the end of each output that is owed one. */
    public void tick() {
        tails().unsurveyed().stream().filter(surveying::add).forEach(this::survey);
    }

    @Override
    public List<Receipt> receipts() {
        return tails().receipts();
    }

    @Override
    public void onLost(Receipt receipt) {
        context.decisions().decide(new ControlEvent.OutputLost(receipt));
    }

    @Override
    public void onSuperseded(Receipt receipt, Optional<Receipt> renewed) {
        context.decisions().decide(new ControlEvent.ReceiptSuperseded(receipt, renewed));
    }

    public List<Problem> problems() {
        Stream<Problem> unpublished = describeUnpublishable().stream()
                .map(loss -> loss + ". Later results wait behind them. To go on without them, run " + COMMAND)
                .map(text -> OutputProblem.RESULTS_UNPUBLISHABLE
                        .of(context.topics().journal(), text)
                        .withRemedy(Problem.ACCEPT_LOSS));
        Stream<Problem> unwatched = describeUnwatched().stream()
                .map(loss ->
                        loss + ", so repeated results would not be reported. Put that back, or to do without it, run "
                                + COMMAND)
                .map(text -> KafkaProblem.JOURNAL_TAIL_UNCHECKED
                        .of(context.topics().journal(), text)
                        .withRemedy(Problem.ACCEPT_LOSS));
        return Stream.of(describeLosses().stream(), unpublished, unwatched)
                .flatMap(problems -> problems)
                .toList();
    }

    private Optional<String> describeUnwatched() {
        return Optional.of(filed.unreadable())
                .filter(names -> !names.isEmpty())
                .map(names -> "the store has lost or damaged " + String.join(", ", names)
                        + ", by which the late results of failed workers are found");
    }

    private Optional<String> describeUnpublishable() {
        return Optional.of(unpublishable.inDamagedJournals())
                .filter(terms -> !terms.isEmpty())
                .map(terms -> "the journal has lost " + unpublishable.describe(terms));
    }

    private String wayOnAfter(LoggedTails.LostCommits loss) {
        if (context.state().outputs().findUnfinished(loss.term()).isPresent()) {
            return ". Its ranges' next owners hold back some results, which may repeat those. To go on all the same, run "
                    + COMMAND;
        }
        return context.state().hasEnded(loss.term())
                ? ". Those results have been published again. To clear this, run " + COMMAND
                : ". Its ranges are down, since their next owners would publish those results again."
                        + " To go on all the same, run " + COMMAND;
    }

    private List<Problem> describeLosses() {
        return Stream.concat(
                        tails().lostCommits().stream()
                                .map(loss -> KafkaProblem.JOURNAL_TAIL_LOST.of(
                                        loss.worker(), describe(loss) + wayOnAfter(loss))),
                        describeOutputs().stream()
                                .map(loss -> OutputProblem.OUTPUT_TAIL_LOST.of(
                                        tails().lostOutputs().getFirst().partition(),
                                        loss
                                                + ". Only a job that starts from an earlier savepoint can write them again."
                                                + " To clear this, run " + COMMAND)))
                .map(problem -> problem.withRemedy(Problem.ACCEPT_LOSS))
                .toList();
    }

    Assessment assess() {
        List<String> losses = new ArrayList<>();
        tails().lostCommits()
                .forEach(
                        loss -> losses.add(
                                "Since " + describe(loss)
                                        + ", the events of those commits are processed again."
                                        + " Their results are published twice, and a later stage counts them twice."
                                        + " One that goes by event time blocks on those that are late by now, until 'tidewater skip-record --all-late'."));
        describeOutputs().ifPresent(loss -> losses.add("The " + loss + ". They stay lost."));
        List<Term> damaged = unpublishable.inDamagedJournals();
        describeUnpublishable().ifPresent(loss -> losses.add("Since " + loss + ", the job goes on without them."));
        List<String> unreadable = filed.unreadable();
        describeUnwatched().ifPresent(loss -> losses.add("Since " + loss + ", nothing looks for those results."));
        Map<Term, String> inDoubt = closingTerms.awaitingOutputs();
        inDoubt.values()
                .forEach(
                        worker -> losses.add(
                                "The failover of " + worker
                                        + " stops waiting for the outputs. If its journal has lost commits, their results are published twice."));
        return losses.isEmpty()
                ? new Assessment.Refused("no output or journal is known to have lost its tail; see 'tidewater status'")
                : new Assessment.Possible(String.join("\n", losses) + "\nAll state is kept.", () -> {
                    context.decisions().decide(new ControlEvent.LossesAccepted(List.copyOf(inDoubt.keySet())));
                    damaged.forEach(unpublishable::giveUp);
                    unreadable.forEach(name -> context.decisions().decide(new ControlEvent.FileChecked(name)));
                });
    }

    private static String describe(LoggedTails.LostCommits loss) {
        return "Kafka has lost the last commits in the journal of " + loss.worker() + " (" + loss.evidence() + ")";
    }

    private Optional<String> describeOutputs() {
        List<Receipt> lost = tails().lostOutputs();
        String places = lost.stream()
                .limit(MAX_LISTED)
                .map(receipt ->
                        receipt.partition() + " before offset " + receipt.end().offset())
                .collect(Collectors.joining(
                        ", ", "", lost.size() > MAX_LISTED ? " and " + (lost.size() - MAX_LISTED) + " more" : ""));
        return lost.isEmpty()
                ? Optional.empty()
                : Optional.of("results that Kafka had acknowledged are gone from " + places
                        + ", as after an unclean leader election");
    }

    private void checkEnds() {
        List<LoggedTails.Unchecked> all = Stream.concat(
                        tails().unchecked().stream(), tails().late().stream().filter(it -> !isSettled(it)))
                .toList();
        all.stream()
                .filter(it -> it.lateSinceMillis() != 0)
                .map(it -> it.end().partition().topic())
                .distinct()
                .forEach(lifetimes::refresh);
        long nowMillis = context.ports().log().nowMillis();
        all.forEach(unchecked -> checkIfDue(unchecked, nowMillis));
        // Those that have moved to a file are checked from there.
        answeredMillis.keySet().removeIf(unchecked -> !isLogged(unchecked));
        settled.forEach((term, ends) -> ends.retainAll(tails().lateOf(term)));
        settled.values().removeIf(Set::isEmpty);
        filed.check();
        tails().everLostOutputs().stream().filter(replaced::add).forEach(this::watchWhatIsLeft);
        context.ports().loop().schedule(interval(), this::checkEnds);
    }

    private void checkIfDue(LoggedTails.Unchecked unchecked, long nowMillis) {
        String topic = unchecked.end().partition().topic();
        long sinceMillis =
                answeredMillis.getOrDefault(unchecked, unchecked.answered() ? unchecked.lateSinceMillis() : 0);
        LateCheck.ifDue(lifetimes, topic, unchecked.lateSinceMillis(), sinceMillis, nowMillis)
                .filter(_ -> checking.add(unchecked))
                .ifPresent(check -> searches.add(unchecked.end(), check.readsRecords(), () -> true, result -> {
                    checking.remove(unchecked);
                    if (!check.isLast() && result instanceof Result.Ok<Integer>(Integer records) && records == 0) {
                        answeredMillis.put(unchecked, nowMillis);
                    } else if (isLogged(unchecked)) {
                        onChecked(unchecked, result);
                    }
                }));
    }

    private boolean isLogged(LoggedTails.Unchecked unchecked) {
        return tails().isUnchecked(unchecked)
                || tails().lateOf(unchecked.term()).contains(unchecked);
    }

    /** A lost receipt stood for all that lay before it too, and that can yet be lost. A search gives a confirmed end. */
    private void watchWhatIsLeft(Receipt lost) {
        EndSearch.run(context.ports(), lost.partition(), NO_PRODUCER, Position.END, result -> {
            if (result instanceof Result.Ok<EndSearch.Found>(EndSearch.Found(var _, Receipt left))) {
                context.decisions().decide(new ControlEvent.TailsLeft(List.of(left), List.of()));
            } else if (result instanceof Result.Failed<EndSearch.Found> failed
                    && failed.fault() != Result.Fault.REFUSED) {
                replaced.remove(lost);
            }
        });
    }

    private void survey(Partition output) {
        EndSearch.run(context.ports(), output, NO_PRODUCER, Position.END, result -> {
            if (result instanceof Result.Ok<EndSearch.Found>(EndSearch.Found(var _, Receipt end))) {
                context.decisions()
                        .decide(new ControlEvent.TailsLeft(List.of(end), List.of(), List.of(), List.of(output)));
                surveying.remove(output);
            } else {
                // Even a refusal may pass: after a power cut, a broker may not know an output at first.
                context.ports().loop().schedule(interval(), () -> surveying.remove(output));
            }
        });
    }

    private void onChecked(LoggedTails.Unchecked unchecked, Result<Integer> result) {
        if (result instanceof Result.Failed<Integer> failed && failed.fault() == Result.Fault.REFUSED) {
            // The topic is gone, and whatever it would have shown.
            forget(unchecked, false);
        } else if (result instanceof Result.Ok<Integer>(Integer records)) {
            forget(unchecked, records > 0);
            if (records > 0) {
                onExcess(unchecked, records);
            }
        }
    }

    private void onExcess(LoggedTails.Unchecked unchecked, int records) {
        String evidence = unchecked.end().partition() + " has " + records + " of their records";
        context.decisions()
                .decide(new ControlEvent.CommitsLost(
                        new LoggedTails.LostCommits(unchecked.term(), unchecked.worker(), evidence)));
    }

    /** One that shows a loss is logged at once, or the next leader would report that again. */
    private void forget(LoggedTails.Unchecked unchecked, boolean showsALoss) {
        answeredMillis.remove(unchecked);
        Term term = unchecked.term();
        if (showsALoss || !tails().lateOf(term).contains(unchecked)) {
            context.decisions().decide(new ControlEvent.EndChecked(unchecked));
        } else {
            settled.computeIfAbsent(term, _ -> new HashSet<>()).add(unchecked);
        }
        if (settled.containsKey(term)
                && settled.get(term).size() >= tails().lateOf(term).size()
                && settled.get(term).containsAll(tails().lateOf(term))) {
            settled.remove(term);
            context.decisions().decide(ControlEvent.TailsLeft.ofNoLongerLate(term));
        }
    }

    private boolean isSettled(LoggedTails.Unchecked late) {
        return settled.getOrDefault(late.term(), Set.of()).contains(late);
    }

    private LoggedTails tails() {
        return context.state().tails();
    }

    private Duration interval() {
        return context.settings().failureTimeout().multipliedBy(TIMEOUTS_PER_SURVEY);
    }
}
