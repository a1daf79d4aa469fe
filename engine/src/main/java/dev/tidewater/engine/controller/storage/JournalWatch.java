package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs which topic the journal is, and notices when that topic is deleted, created again, or trimmed by somebody else. What keeps
 * answers right is that every read of the journal names its id. This only says so, and keeps the leader from making things worse.
 */
public final class JournalWatch {
    private static final Logger LOG = LoggerFactory.getLogger(JournalWatch.class);
    private static final String FROM_SAVEPOINT = "start a new job from a savepoint";

    /** The way out once the journal and a worker are both gone. */
    public static final String GO_BACK =
            "run 'tidewater replace-journal --go-back' on a new journal topic, which repeats its latest results, or "
                    + FROM_SAVEPOINT;

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final String topic;
    private Optional<Result<Log.TopicInfo>> lastAnswer = Optional.empty();

    /** Why Kafka last would not tell this client of the topic, until it does. */
    private Optional<String> denial = Optional.empty();

    /** Where each partition that is in use was last seen to start. */
    private final Map<Partition, Long> starts = new HashMap<>();

    public JournalWatch(LeaderContext context, HeartbeatTracker heartbeats) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.topic = context.topics().journal();
    }

    public void start() {
        watchTopic();
        context.ports().loop().schedule(context.settings().collectionInterval(), this::watchStarts);
    }

    /** Whether terms can be admitted and closed. If not, fencing a worker would only cut off the last copy of its state. */
    public boolean isUsable() {
        return lastAnswer.isPresent() && denial.isEmpty() && loss().isEmpty();
    }

    /** The topic that has taken the journal's name, if one has. */
    public Optional<TopicId> successor() {
        return lastAnswer.flatMap(answer -> answer instanceof Result.Ok<Log.TopicInfo>(Log.TopicInfo found)
                        && found.id().contradicts(state.journalId())
                ? Optional.of(found.id())
                : Optional.empty());
    }

    /** What has become of the topic, if it is gone. */
    public Optional<String> loss() {
        if (lastAnswer.orElse(null) instanceof Result.Failed<Log.TopicInfo> failed) {
            return Optional.of("the journal topic " + topic + " has been deleted (" + failed.detail() + ")");
        }
        return successor()
                .map(id -> "the journal topic " + topic + " was deleted and created again (its id was "
                        + state.journalId() + " and is now " + id + ")");
    }

    /** A worker that has ranges and has not been heard from. What it had committed since its last snapshots was only in the journal. */
    public Optional<Member> findLostOwner() {
        return lostOwners().stream().findFirst();
    }

    public List<Member> lostOwners() {
        return state.members().stream()
                .filter(member -> !heartbeats.isResponsive(member.term())
                        && state.epochStatesOf(member.term()).anyMatch(epochState -> !epochState.isClosed()))
                .toList();
    }

    /** Says what to do first if such a worker may only seem to be gone. To go back would repeat results that it still has the state of. */
    public Optional<String> describeUnheardOwner() {
        return state.members().stream()
                .filter(member -> heartbeats.mayStillRun(member.term())
                        && (state.epochStatesOf(member.term()).findAny().isPresent()
                                || !state.outputs().ownedBy(member.term()).isEmpty()))
                .findFirst()
                .map(
                        member -> heartbeats.isAlive(member.term())
                                ? member.id()
                                        + " may still run, and has yet to report its state. Look again in a few seconds"
                                : member.id()
                                        + " still runs, but its failover had begun. Restart the leading controller, and look again");
    }

    /** The ranges whose last owner has stopped, and whose latest state no worker has taken up from the journal. */
    public List<EpochState> leftInTheJournal() {
        return state.epochStates().stream()
                .filter(epochState -> epochState.isCurrent()
                        && state.needsTheJournal(epochState)
                        && !heartbeats.isResponsive(epochState.owner()))
                .toList();
    }

    /** Says so, if there are any. */
    public Optional<String> describeLeftInTheJournal() {
        return leftInTheJournal().stream()
                .findFirst()
                .map(epochState -> "latest state of range " + epochState.range()
                        + " was only in the lost journal, since its worker had stopped. To go on, " + GO_BACK);
    }

    public List<Problem> problems() {
        return loss()
                .map(what -> wayOut().prefixed(what + ", so the job is blocked. "))
                .or(this::describeDenial)
                .or(this::findTrim)
                .stream()
                .toList();
    }

    private Optional<Problem> describeDenial() {
        return denial.map(why -> KafkaProblem.KAFKA_UNAVAILABLE.of(
                topic,
                "no worker can join or be failed over until the controller's login and its rights to " + topic
                        + " are restored: " + why));
    }

    private Problem wayOut() {
        Optional<String> unheard = describeUnheardOwner();
        if (unheard.isPresent()) {
            return KafkaProblem.JOURNAL_LOST.of(topic, "Do not stop any worker. " + unheard.get());
        }
        return findLostOwner()
                .map(member -> "The latest state of " + member.id()
                        + " was only there and in that worker, which has not been heard from. If it is gone, "
                        + GO_BACK)
                .or(() -> describeLeftInTheJournal().map(what -> "The " + what))
                .map(text -> KafkaProblem.JOURNAL_LOST_WITH_WORKER
                        .of(topic, text)
                        .withRemedy("tidewater replace-journal --go-back"))
                .orElseGet(() -> KafkaProblem.JOURNAL_LOST
                        .of(
                                topic,
                                "Do not stop any worker, since they still have all the state. "
                                        + (successor().isEmpty() ? "Create the topic again, and run" : "Run")
                                        + " 'tidewater replace-journal'")
                        .withRemedy("tidewater replace-journal"));
    }

    private void watchTopic() {
        context.ports().log().describeTopic(topic, result -> {
            Optional<String> before = loss();
            if (!(result instanceof Result.Failed<Log.TopicInfo> failed) || failed.fault() == Result.Fault.REFUSED) {
                lastAnswer = Optional.of(result);
                denial = Optional.empty();
            } else if (failed.fault() == Result.Fault.DENIED) {
                denial = Optional.of(failed.detail());
            }
            // Until a term has begun there is nothing to lose, and the first answer may be that of a broker which is
            // behind.
            if (result instanceof Result.Ok<Log.TopicInfo>(Log.TopicInfo found)
                    && state.nextTerm().number() == 1
                    && !found.id().equals(state.journalId())) {
                context.decisions().decide(new ControlEvent.JournalChosen(found.id()));
            }
            if (loss().isPresent() && !loss().equals(before)) {
                context.ports().witness().saw(CoverageMark.LOST_JOURNAL_NOTICED);
                LOG.error("The job is blocked: {}", loss().get());
            }
            Duration pause = lastAnswer.isEmpty()
                    ? context.settings().tickInterval()
                    : context.settings().failureTimeout();
            context.ports().loop().schedule(pause, this::watchTopic);
        });
    }

    private void watchStarts() {
        Set<Partition> inUse = needs().keySet();
        starts.keySet().retainAll(inUse);
        for (Partition journal : inUse) {
            context.ports().log().estimateExtent(journal, result -> {
                if (result instanceof Result.Ok<Log.Extent>(Log.Extent extent)) {
                    starts.put(journal, extent.start());
                }
            });
        }
        context.ports().loop().schedule(context.settings().collectionInterval(), this::watchStarts);
    }

    private Optional<Problem> findTrim() {
        return needs().entrySet().stream()
                .filter(need -> starts.getOrDefault(need.getKey(), 0L) > need.getValue())
                .findFirst()
                .map(need ->
                        "something other than the job has trimmed its journal: " + need.getKey() + " starts at offset "
                                + starts.get(need.getKey()) + ", but the job needs it from " + need.getValue()
                                + ". The topic must have no retention limit. Do not stop any worker, since their next snapshots mend this."
                                + " If it lasts, the worker that wrote those records is gone: " + GO_BACK)
                .map(text ->
                        KafkaProblem.JOURNAL_TRIMMED.of(topic, text).withRemedy("tidewater replace-journal --go-back"));
    }

    /** The first offset that a failover or a new owner would read of each partition. */
    private Map<Partition, Long> needs() {
        Map<Partition, Long> needs = new LinkedHashMap<>();
        Consumer<Checkpoint> note = root -> root.spans()
                .forEach(span -> needs.merge(context.journal(span.journal()), span.seekOffset(), Math::min));
        for (Member member : state.members()) {
            Optional<Report> report = heartbeats.reportOf(member.term());
            long recovery = report.map(Report::recoveryPoint)
                    .orElse(member.recoveryPoint())
                    .seekOffset();
            needs.merge(context.journal(member.admission().journal()), recovery, Math::min);
            report.stream()
                    .flatMap(it -> it.restatement().checkpoints().stream())
                    .filter(root -> state.isOpen(root.epoch()))
                    .forEach(note);
        }
        state.epochStates()
                .forEach(epochState -> epochState
                        .closing()
                        .filter(_ -> state.isBuiltOn(epochState))
                        .ifPresent(note));
        return needs;
    }
}
