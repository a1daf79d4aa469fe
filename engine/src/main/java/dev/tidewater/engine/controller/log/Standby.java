package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.journal.LogScan;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.client.Client;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the control log, and claims it when it has been quiet for too long. The last claim wins.
 *
 * <p>A log that is slow or throttled is quiet too, and standbys that went by the clock alone would depose each other for
 * ever. So a standby also waits until several probes of its own, one after another, have got in with nothing from the
 * leader between them. On a quick log that is over before its patience is.
 *
 * <p>The probes say nothing of a leader that is still serving a pause, or waiting for a slow answer, after the log has become
 * quick again. So the standby's patience also grows with the {@link LeaderPace}.
 *
 * <p>It does without that patience if nobody is at the leader's address any more.
 *
 * <p>It also claims a log that is not quiet, for the sake of {@link UnansweredWorkers} or {@link UnreachedPartitions}.
 */
public final class Standby implements LogScan.Visitor<ControlRecord> {
    /** Is given the state as of the claim, which is at this offset. */
    public interface Heir {
        void lead(Partition log, ControlState state, long generation);

        /** Why it must not lead a job in this state, if it must not. */
        Optional<String> obstacleIn(ControlState state);

        /** Whether the leader has stopped the job for this very controller to take over. */
        default boolean isAwaitedIn(ControlState state) {
            return false;
        }

        /** Outlasts a standby, since it remembers how often it has led to a claim. */
        UnansweredWorkers unanswered();

        /** Outlasts a standby for the same reason. */
        UnreachedPartitions unreached();

        /** Outlasts a standby, to be of use to the leader that it becomes. */
        StandbyHeartbeats heartbeats();
    }

    private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
    private static final long NONE = -1;
    private static final int PROBES_BEFORE_A_CLAIM = 3;
    private static final String HEADLESS =
            "has lost its start: it was emptied, created again, or trimmed by something other than the controller. It must have no retention limit";
    static final String WAY_OUT =
            "Stop all the job's nodes, delete its control topic, and start it again. The controller then says how to go on, with --recover-job or --from-savepoint";

    private final Ports ports;
    private final Settings settings;
    private final Partition log;
    private final RecordOrder order;
    private final Obstacle obstacle;
    private final Heir heir;
    private final Consumer<Optional<String>> onTrouble;
    private final ControlState state = new ControlState();
    private final LeaderPace pace = new LeaderPace();

    /** Differs from one standby to the next, so that they seldom claim together. */
    private final long patienceNanos;

    private Optional<Address> leader = Optional.empty();

    /** Unlike the next, trouble with the log does not reset it. */
    private long leaderHeardNanos;

    private long quietSinceNanos;
    private int probesSinceQuiet;
    private long lastProbeOffset = NONE;
    private boolean leaderIsGone;
    private boolean probing;
    private boolean claiming;
    private long claimOffset = NONE;

    /** As of when it had last read to the end. While there is any, it only follows. */
    private Optional<String> unfitness = Optional.empty();

    private Standby(
            Ports ports,
            Settings settings,
            Partition log,
            long startOffset,
            Obstacle obstacle,
            Heir heir,
            Consumer<Optional<String>> onTrouble) {
        this.onTrouble = onTrouble;
        this.ports = ports;
        this.settings = settings;
        this.log = log;
        this.order = new RecordOrder(startOffset);
        this.obstacle = obstacle;
        this.heir = heir;
        heir.unanswered().follow(state);
        heir.heartbeats().follow(state);
        long timeoutNanos = settings.failureTimeout().toNanos();
        this.patienceNanos = 3 * timeoutNanos / 2 + ports.random().nextLong(timeoutNanos);
        this.quietSinceNanos = ports.loop().nanos();
    }

    /** @param onTrouble is told why it refuses the log, or that it follows it */
    public static void start(
            Ports ports,
            Settings settings,
            Partition name,
            Obstacle obstacle,
            Heir heir,
            Consumer<Optional<String>> onTrouble) {
        Consumer<String> again = detail -> {
            obstacle.note("cannot read the control log " + name.topic() + ": " + detail);
            ports.loop()
                    .schedule(settings.tickInterval(), () -> start(ports, settings, name, obstacle, heir, onTrouble));
        };
        ports.log().describeTopic(name.topic(), either(again, topic -> {
            Partition log = new Partition(name.topic(), name.index(), topic.id());
            ports.log()
                    .estimateExtent(
                            log,
                            either(
                                    again,
                                    extent -> LogScan.start(
                                            ports,
                                            log,
                                            ControlRecord.FORMAT,
                                            extent.start(),
                                            new Standby(
                                                    ports, settings, log, extent.start(), obstacle, heir, onTrouble))));
        }));
    }

    private static <T> Consumer<Result<T>> either(Consumer<String> onFailed, Consumer<T> onOk) {
        return result -> {
            switch (result) {
                case Result.Ok<T>(T value) -> onOk.accept(value);
                case Result.Failed<T> failed -> onFailed.accept(failed.detail());
            }
        };
    }

    @Override
    public boolean onRecord(long offset, ControlRecord record) {
        return switch (order.judge(offset, record)) {
            case HEADLESS -> refuse(HEADLESS);
            case AFTER_A_LOSS -> refuse("has lost a record that Kafka had acknowledged; check the brokers");
            case IGNORED -> true;
            case COUNTS -> {
                if (record instanceof ControlRecord.Claim(Address claimant)) {
                    onClaim(claimant);
                } else if (record instanceof ControlRecord.Batch batch) {
                    replay(batch);
                }
                waitAfresh();
                yield true;
            }
        };
    }

    @Override
    public boolean onProgress(long nextOffset, long endOffset) {
        if (order.awaitsHead()) {
            return nextOffset < endOffset || refuse(HEADLESS);
        }
        boolean hasReadItsClaim = claimOffset != NONE && nextOffset > claimOffset;
        if (hasReadItsClaim || nextOffset >= endOffset) {
            unfitness = heir.obstacleIn(state);
        }
        onTrouble.accept(unfitness.map(why -> Client.REFUSES + ": " + why));
        pace.endRead();
        if (hasReadItsClaim) {
            if (order.generation() == claimOffset && unfitness.isEmpty()) {
                heir.lead(log, state, claimOffset);
                return false;
            }
            claiming = false;
            claimOffset = NONE;
        }
        if (nextOffset < endOffset || claiming || unfitness.isPresent()) {
            return true;
        }
        long quietNanos = ports.loop().nanos() - quietSinceNanos;
        boolean probed = probesSinceQuiet >= PROBES_BEFORE_A_CLAIM;
        long unheardNanos = ports.loop().nanos() - leaderHeardNanos;
        lookForLeader();
        boolean overdue = leaderIsGone
                ? unheardNanos > pace.allowedSilenceNanos()
                : quietNanos > Math.max(patienceNanos, pace.allowedSilenceNanos());
        if (endOffset == 0 || heir.isAwaitedIn(state) || (probed && nextOffset > lastProbeOffset && overdue)) {
            claim();
        } else if (heir.unanswered().outnumberTheRest()
                && quietNanos < settings.failureTimeout().toNanos()) {
            LOG.warn(
                    "Most workers get no answer from the leader, and this controller can reach them, so it takes over");
            heir.unanswered().onClaim();
            claim();
        } else if (heir.unreached().areWithinReach()
                && quietNanos < settings.failureTimeout().toNanos()) {
            LOG.warn(
                    "A failover waits for a partition that the leader cannot reach and this controller can, so it takes over");
            heir.unreached().onClaim();
            claim();
        } else if (!probed && !probing && (leaderIsGone || quietNanos > patienceNanos / 2)) {
            probe();
        }
        return true;
    }

    /** A leader that cannot reach the log either is not to blame for its silence. */
    @Override
    public void onTrouble(String detail) {
        waitAfresh();
        obstacle.note("cannot read the control log " + log.topic() + ": " + detail);
        lookForLeader();
        if (leaderIsGone && !probing && !claiming && unfitness.isEmpty()) {
            // The first read that gets through would otherwise wait for a record that nobody writes.
            probe();
        }
    }

    /** What it has read is of a log that is gone. */
    @Override
    public boolean onRecreated() {
        ports.loop().schedule(settings.tickInterval(), this::onTrimmed);
        return false;
    }

    @Override
    public void onTrimmed() {
        waitAfresh();

        start(ports, settings, log, obstacle, heir, onTrouble);
    }

    private void onClaim(Address claimant) {
        leader = Optional.of(claimant);
        leaderHeardNanos = ports.loop().nanos();
        heir.unanswered().waitAfresh();
        heir.unreached().note(List.of());
    }

    private void replay(ControlRecord.Batch batch) {
        leader = batch.leader().or(() -> leader);
        leaderHeardNanos = ports.loop().nanos();
        obstacle.clear();
        pace.onRecord(ports.loop().nanos() - quietSinceNanos);
        if (ports.loop().nanos() - quietSinceNanos > settings.failureTimeout().toNanos()) {
            heir.unanswered().waitAfresh();
        }
        heir.unanswered().noteWhetherLeaderIsAlone(batch.alone());
        heir.unreached().note(batch.unreached());
        batch.events().forEach(state::apply);
    }

    private void lookForLeader() {
        leaderIsGone = leader.filter(address -> heir.heartbeats().isLeaderGone(address, leaderHeardNanos))
                .isPresent();
    }

    private void waitAfresh() {
        quietSinceNanos = ports.loop().nanos();
        probesSinceQuiet = 0;
    }

    private void probe() {
        probing = true;
        long sinceNanos = quietSinceNanos;
        ports.log().append(log, ControlRecord.FORMAT.encode(new ControlRecord.Probe()), result -> {
            obstacle.noteIfFailed("write to the control log " + log.topic(), result);
            if (result instanceof Result.Ok<Long>(Long offset) && sinceNanos == quietSinceNanos) {
                probesSinceQuiet++;
                lastProbeOffset = offset;
            }
            ports.loop().schedule(leaderIsGone ? settings.tickInterval() : settings.heartbeatInterval(), () -> {
                probing = false;
                // One more ends the read that waits, if the last was read before it was acknowledged.
                int wanted = PROBES_BEFORE_A_CLAIM + (leaderIsGone ? 1 : 0);
                if (sinceNanos == quietSinceNanos && probesSinceQuiet < wanted && !claiming) {
                    probe();
                }
            });
        });
    }

    private void claim() {
        claiming = true;
        byte[] claim = ControlRecord.FORMAT.encode(
                new ControlRecord.Claim(ports.network().address()));
        ports.log().append(log, claim, result -> {
            obstacle.noteIfFailed("write to the control log " + log.topic(), result);
            switch (result) {
                case Result.Ok<Long>(Long offset) -> claimOffset = offset;
                case Result.Failed<Long> _ ->
                    ports.loop().schedule(settings.heartbeatInterval(), () -> claiming = false);
            }
        });
    }

    /** It stays up to say why, and looks again in case the topic is replaced. */
    private boolean refuse(String damage) {
        ports.witness().saw(CoverageMark.DAMAGED_CONTROL_LOG_REFUSED);
        onTrouble.accept(
                Optional.of(Client.REFUSES + ": the control log " + log.topic() + " " + damage + ". " + WAY_OUT));
        ports.loop().schedule(settings.failureTimeout(), this::onTrimmed);
        return false;
    }
}
