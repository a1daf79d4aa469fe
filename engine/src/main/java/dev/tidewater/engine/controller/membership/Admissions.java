package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.log.Obstacle;
import dev.tidewater.engine.controller.log.Recent;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.wire.FeatureLevels;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each worker that asks a term: a journal partition to itself, and a producer id. A failed attempt is simply asked for again. */
public final class Admissions {
    private static final Logger LOG = LoggerFactory.getLogger(Admissions.class);

    /**
     * Kafka is asked for one producer id after another. A longer queue for them would time out as a whole, along with the
     * questions that fencing has to ask.
     */
    private static final int MAX_UNDER_WAY = 64;

    private final LeaderContext context;
    private final Log log;
    private final CompatibilityGate vetting;
    private final StoreVetting storeVetting;
    private final GraphLobby lobby;
    private final Obstacle obstacle;

    /** The journal partitions that have not answered since the last admission. */
    private final BitSet failedJournals = new BitSet();

    /** The journal partition that is set aside for each worker that is being admitted, by its id. */
    private final Map<String, Integer> underWay = new HashMap<>();

    /** When each worker whose id is in use last asked. */
    private final Recent<String> waiting = new Recent<>();

    private int journals;
    private boolean growing;
    private long lastAdmissionNanos;

    /** @param roots gives the checkpoints that new code is tried on, unless it cannot tell just now */
    public Admissions(LeaderContext context, Challenges challenges, Supplier<Optional<List<Checkpoint>>> roots) {
        this.vetting = new CompatibilityGate(context, roots, false);
        this.lobby = new GraphLobby(context, roots);
        this.obstacle = new Obstacle(context.ports().loop());
        this.storeVetting = new StoreVetting(context, challenges);
        this.context = context;
        this.log = context.ports().log();
        this.lastAdmissionNanos = context.nanos();
    }

    /** Returns the worker's term if it has one already, since it has evidently not heard. */
    public Optional<Term> consider(Message.Join join) {
        String id = join.info().id();
        Optional<Member> holder = context.state().membersCalled(id).findFirst();
        if (holder.isPresent() && holder.get().admission().nonce() == join.nonce()) {
            return Optional.of(holder.get().term());
        }
        if (awaitsARaise(join)) {
            waiting.note(id, context.nanos());
            return Optional.empty();
        }
        Optional<String> unsupported = levelObstacleTo(join);
        if (unsupported.isPresent()) {
            vetting.refuse(join, unsupported.get());
            return Optional.empty();
        }
        if (!storeVetting.passes(join) || lobby.receive(join) || !vetting.passes(join)) {
            return Optional.empty();
        }
        if (holder.isPresent()) {
            waiting.note(id, context.nanos());
        } else if (!underWay.containsKey(id) && underWay.size() < MAX_UNDER_WAY) {
            waiting.forget(id);
            admit(join, freeJournal());
        }
        return Optional.empty();
    }

    /** The terms in whose place a join asks for a new one, under their id or at their address. */
    static Stream<Term> replacedBy(Message.Join join, ControlState state) {
        return Stream.concat(
                        state.membersCalled(join.info().id()),
                        state.membersAt(join.info().address()))
                .filter(member -> member.admission().nonce() != join.nonce())
                .map(Member::term)
                .distinct();
    }

    /** Whether a worker is there to take over from the term that has its id. */
    boolean isAnyoneWaiting() {
        return !waitingIds().isEmpty() || vetting.isAnyoneWaiting();
    }

    public Set<String> waitingIds() {
        waiting.forgetBefore(context.nanos() - context.failureTimeoutNanos(), _ -> {});
        return waiting.keys();
    }

    public List<Problem> problems() {
        return Stream.of(storeVetting.problems(), vetting.problems(), lobby.problems())
                .flatMap(List::stream)
                .toList();
    }

    public GraphLobby lobby() {
        return lobby;
    }

    /** Why Kafka does not give workers what they need to join, if it does not. */
    public Optional<Problem> obstacle() {
        return obstacle.current()
                .map(why -> KafkaProblem.KAFKA_UNAVAILABLE.of(context.topics().journal(), why));
    }

    public boolean isAnyUnderWay() {
        return !underWay.isEmpty();
    }

    /** Whether workers have stopped arriving, so that one plan can take them all. */
    public boolean isQuiet() {
        return isQuietFor(context.failureTimeoutNanos() / 2);
    }

    public boolean isQuietFor(long nanos) {
        return context.nanos() - lastAdmissionNanos > nanos;
    }

    /** Whether a term has a journal partition, or a worker that is being admitted. */
    public boolean isTaken(int journal) {
        return takenJournals().get(journal);
    }

    /** The job is below this build's lowest level, and the leader raises it once the older builds' terms have ended. */
    private boolean awaitsARaise(Message.Join join) {
        return context.state().requiredLevel() < FeatureLevels.OF_THIS_BUILD.min()
                && levelObstacleTo(join).isPresent();
    }

    /** Must be asked again at the moment of admission, since the level may be raised meanwhile. */
    private Optional<String> levelObstacleTo(Message.Join join) {
        return join.info().featureLevels().obstacleAt(context.state().requiredLevel());
    }

    /** The lowest that has not just failed. Once all have, they are tried again, since an outage must not make the topic grow. */
    private int freeJournal() {
        BitSet shunned = takenJournals();
        int lowest = shunned.nextClearBit(0);
        shunned.or(failedJournals);
        if (shunned.nextClearBit(0) < journals) {
            return shunned.nextClearBit(0);
        }
        if (lowest < journals) {
            failedJournals.clear();
        }
        return lowest;
    }

    private BitSet takenJournals() {
        BitSet taken = context.state().journalsOfMembers();
        context.state()
                .outputs()
                .unfinished()
                .forEach(term -> taken.set(term.admission().journal()));
        underWay.values().forEach(taken::set);
        return taken;
    }

    private void admit(Message.Join join, int journal) {
        if (journal >= journals) {
            grow(journal, () -> consider(join));
            return;
        }
        String id = join.info().id();
        underWay.put(id, journal);
        Partition partition = context.journal(journal);
        log.extent(
                partition,
                extent -> log.newProducerId(producer -> {
                    underWay.remove(id);
                    Stream.of(extent, producer).forEach(answer -> obstacle.noteIfFailed("admit workers", answer));
                    if (extent instanceof Result.Failed) {
                        // The topic may have been replaced by a smaller one.
                        journals = 0;
                        failedJournals.set(journal);
                    }
                    if (extent instanceof Result.Ok<Log.Extent>(Log.Extent found)
                            && producer instanceof Result.Ok<Long>(Long producerId)
                            && partition.equals(context.journal(journal))
                            && levelObstacleTo(join).isEmpty()
                            && vetting.stillPasses(join)) {
                        if (found.end() > 0) {
                            context.ports().witness().saw(CoverageMark.JOURNAL_REUSED);
                        }
                        Admission admission = new Admission(
                                context.state().nextTerm(),
                                join.nonce(),
                                join.info(),
                                journal,
                                found.end(),
                                context.state().layout().producerIdFrom(producerId),
                                partition.topicId());
                        LOG.info("Admitted {} at {} as term {}", id, join.info().address(), admission.term());
                        lastAdmissionNanos = context.nanos();
                        failedJournals.clear();
                        obstacle.clear();
                        context.decisions()
                                .decide(new ControlEvent.Admitted(admission, join.code(), join.timeoutMillis()));
                        context.ports().network().connect(join.info().address());
                    }
                }));
    }

    /** Doubles the journal topic when it is used up, so that a thousand workers joining need only a few changes to it. */
    private void grow(int journal, Runnable then) {
        if (growing) {
            return;
        }
        growing = true;
        String topic = context.topics().journal();
        log.countPartitions(topic, obstacle.watching("admit workers", counted -> {
            if (counted instanceof Result.Ok<Integer>(Integer count) && count <= journal) {
                log.growTopic(topic, 2 * journal, obstacle.watching("admit workers", grown -> growing = false));
                return;
            }
            growing = false;
            if (counted instanceof Result.Ok<Integer>(Integer count)) {
                journals = count;
                then.run();
            }
        }));
    }
}
