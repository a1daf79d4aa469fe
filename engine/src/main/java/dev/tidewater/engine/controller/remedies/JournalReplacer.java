package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.ClosingTerms;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.UnpublishableOutputs;
import dev.tidewater.engine.controller.savepoints.SavepointTaker;
import dev.tidewater.engine.controller.storage.Fallbacks;
import dev.tidewater.engine.controller.storage.JournalWatch;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.AppliedRemedy;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.OutputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles {@link Remedy.ReplaceJournal}. With the journal gone no term can be closed by a fence, but a worker that still runs can
 * close its own epochs: it saves all that it has to the store, and releases them. When no checkpoint needs the old journal any
 * more, one decision ends every term and makes the new topic the journal. The workers then join again, as after a failover.
 */
public final class JournalReplacer {
    private static final Logger LOG = LoggerFactory.getLogger(JournalReplacer.class);
    private static final int MAX_LISTED = 20;

    private final LeaderContext context;
    private final ControlState state;
    private final JournalWatch watch;
    private final HeartbeatTracker heartbeats;
    private final UnpublishableOutputs unpublishable;
    private final SavepointTaker savepoints;
    private final Consumer<Member> endTerm;

    /** @param endTerm logs the end of a term that has no open epoch */
    public JournalReplacer(
            LeaderContext context,
            JournalWatch watch,
            HeartbeatTracker heartbeats,
            ClosingTerms closingTerms,
            SavepointTaker savepoints,
            Consumer<Member> endTerm) {
        this.context = context;
        this.state = context.state();
        this.watch = watch;
        this.heartbeats = heartbeats;
        this.unpublishable = new UnpublishableOutputs(context, closingTerms);
        this.savepoints = savepoints;
        this.endTerm = endTerm;
    }

    public boolean isUnderWay() {
        return state.remedies().standing().stream()
                .anyMatch(applied -> applied.remedy() instanceof Remedy.ReplaceJournal);
    }

    public List<Problem> problems() {
        String topic = context.topics().journal();
        if (isUnderWay()) {
            return List.of(KafkaProblem.JOURNAL_REPLACING.of(
                    topic,
                    "the job's lost journal is being replaced; do not stop any worker. "
                            + obstacle().orElse("")));
        }
        Optional<Problem> lostOutputs = watch.loss()
                .filter(_ -> watch.describeUnheardOwner().isEmpty())
                .flatMap(_ -> describeLostOutputs())
                .map(loss -> OutputProblem.RESULTS_UNPUBLISHABLE
                        .of(topic, loss)
                        .withRemedy("tidewater replace-journal --go-back"));
        return Stream.concat(watch.problems().stream(), lostOutputs.stream()).toList();
    }

    Assessment assess(Remedy.ReplaceJournal remedy) {
        if (watch.loss().isEmpty()) {
            return new Assessment.Refused("the journal topic is still the one that the job has been using");
        }
        if (watch.successor().isEmpty()) {
            return new Assessment.Refused(
                    watch.loss().get() + ". Create it again first; a controller that starts with --partitions does so");
        }
        if (remedy.goBack()
                && watch.describeUnheardOwner().isEmpty()
                && describeLostState().isPresent()) {
            return assessGoingBack();
        }
        return describeLostState()
                .<Assessment>map(Assessment.Refused::new)
                .orElse(new Assessment.Possible(
                        "The workers save all their state to the store and join again, and the job goes on with the new topic "
                                + context.topics().journal()
                                + ". Nothing is lost, unless a worker stops before that is done."
                                + " The records of the old topic can never be used again, and a savepoint that is still being taken fails.",
                        () -> {}));
    }

    private Assessment assessGoingBack() {
        List<Checkpoint> fallbacks = new ArrayList<>();
        List<EpochState> lost = Stream.concat(
                        watch.lostOwners().stream()
                                .flatMap(member -> state.epochStatesOf(member.term()))
                                .filter(it -> !it.isClosed()),
                        watch.leftInTheJournal().stream())
                .sorted(Comparator.comparing(EpochState::epoch))
                .toList();
        for (EpochState epochState : lost) {
            Optional<Checkpoint> fallback = Fallbacks.find(state, epochState, lost::contains);
            if (fallback.isEmpty()) {
                return new Assessment.Refused("range " + epochState.range()
                        + " has no snapshot to go back to. Start a new job from a savepoint");
            }
            fallbacks.add(fallback.get());
        }
        String owners = watch.lostOwners().isEmpty()
                ? "the workers that have stopped"
                : watch.lostOwners().stream().map(Member::id).collect(Collectors.joining(", "));
        String places = fallbacks.stream()
                .limit(MAX_LISTED)
                .map(it -> "\n  " + it.range() + " goes on at offset " + PreloadOffsets.shown(it.offset()) + " of "
                        + state.layout().locate(it.range().partition()) + ".")
                .collect(Collectors.joining());
        List<Term> lostOutputs = lostOutputs();
        String loss = lostOutputs.isEmpty()
                ? ""
                : "The job goes on without " + unpublishable.describe(lostOutputs) + ", which stay lost.\n";
        String goingBack = fallbacks.isEmpty()
                ? ""
                : "The ranges of " + owners
                        + " go back to their last snapshots, so be sure that those processes have stopped." + places
                        + (fallbacks.size() > MAX_LISTED ? "\n  And " + (fallbacks.size() - MAX_LISTED) + " more." : "")
                        + "\nWhatever they had processed since is processed again. Its results are published twice, and a later stage"
                        + " counts them twice. One that goes by event time blocks on those that are late by now, until"
                        + " 'tidewater skip-record --all-late'. ";
        return new Assessment.Possible(
                loss + goingBack + "The other workers save all their state to the store and join again.", () -> {
                    fallbacks.forEach(it -> context.decisions().decide(new ControlEvent.Closed(it)));
                    lostOutputs.forEach(unpublishable::giveUp);
                });
    }

    private List<Term> lostOutputs() {
        return unpublishable.inALostJournal(heartbeats::isResponsive);
    }

    private Optional<String> describeLostOutputs() {
        return Optional.of(lostOutputs())
                .filter(terms -> !terms.isEmpty())
                .map(
                        terms -> unpublishable.describe(terms)
                                + " were only in the lost journal. To go on without them, run"
                                + " 'tidewater replace-journal --go-back' on a new journal topic. Only a job that starts from a savepoint can write them again");
    }

    /** A worker may stop while the journal is being replaced, and the order to go back then takes the place of the first. */
    boolean isSuperseded(AppliedRemedy applied) {
        return state.remedies().standing().stream()
                .dropWhile(other -> other.nonce() != applied.nonce())
                .skip(1)
                .anyMatch(later -> later.remedy() instanceof Remedy.ReplaceJournal);
    }

    /** Returns whether it has. */
    boolean completeIfReady() {
        savepoints.failIfItNeedsTheJournal(
                "the job's journal was lost; take another savepoint when it has been replaced");
        if (obstacle().isPresent()) {
            return false;
        }
        List.copyOf(state.members()).forEach(endTerm);
        // A worker that has died has reported no receipts.
        context.decisions().decide(new ControlEvent.TailsLeft(List.of(), List.of(), outputPartitions(), List.of()));
        context.decisions()
                .decide(new ControlEvent.JournalChosen(watch.successor().orElseThrow()));
        context.ports().witness().saw(CoverageMark.JOURNAL_REPLACED);
        LOG.warn("All state is in the store, and the job goes on with its new journal");
        return true;
    }

    private List<Partition> outputPartitions() {
        return state.layout().outputs().stream()
                .flatMap(topic ->
                        IntStream.range(0, topic.partitions()).mapToObj(index -> new Partition(topic.name(), index)))
                .toList();
    }

    private Optional<String> obstacle() {
        if (watch.successor().isEmpty()) {
            return Optional.of("It waits for the new topic " + context.topics().journal());
        }
        return state.epochStates().stream()
                .filter(epochState -> epochState
                        .closing()
                        .map(closing ->
                                state.isBuiltOn(epochState) && !closing.spans().isEmpty())
                        .orElse(true))
                .findFirst()
                .map(epochState -> describeLostState()
                        .map(what -> "But " + what)
                        .orElse("It waits for range " + epochState.range()
                                + " to be saved to the store. If that lasts, start a new job from a savepoint"))
                .or(() ->
                        describeLostOutputs().flatMap(_ -> describeLostState()).map(what -> "But " + what))
                .or(() -> Optional.of("It waits until the results of earlier moves and failovers are published")
                        .filter(_ -> !state.outputs().isEmpty()))
                .or(() -> state.savingUnderWay()
                        .map(saving -> "It waits for savepoint " + saving.id() + "; if that is stuck, delete it"));
    }

    private Optional<String> describeLostState() {
        return watch.describeUnheardOwner()
                .or(() -> watch.findLostOwner().map(JournalReplacer::lostOwner))
                .or(() -> watch.describeLeftInTheJournal().map(what -> "the " + what))
                .or(this::describeLostOutputs);
    }

    private static String lostOwner(Member member) {
        return "the latest state of " + member.id() + " is only in that worker, which the controller does not hear."
                + " If it is gone, " + JournalWatch.GO_BACK;
    }
}
