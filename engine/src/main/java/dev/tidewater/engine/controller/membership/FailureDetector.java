package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.log.Memo;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Checkup;
import dev.tidewater.engine.protocol.JobStatus.Role;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.WorkerProblem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Decides when to fence a term. A wrong guess costs a failover, never an answer. */
public final class FailureDetector {
    /** A worker that has to connect and log in first needs about this many round trips for one commit. */
    private static final int ROUND_TRIPS_TO_COMMIT = 12;

    /** For a fence that is unlikely to help, or that a standby which takes over would make needless. */
    private static final int TIMEOUTS_OF_LONG_PATIENCE = 20;

    private final LeaderContext context;
    private final HeartbeatTracker heartbeats;
    private final Admissions admissions;
    private final BiConsumer<Member, String> fence;
    private final Memo<List<Term>> orderedToEnd;
    private final SilenceRule silence;
    private final SickWorkers sickWorkers;
    private final SlowWorkers slowWorkers;

    /** How many of the responsive terms have lately had an answer, and how many have not. */
    private long answered;

    private long unanswered;
    private long lastTickNanos;
    private long nextStallFenceNanos;

    public FailureDetector(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Admissions admissions,
            BooleanSupplier storeLacksRuns,
            BooleanSupplier storeAnswers,
            BiConsumer<Member, String> fence) {
        this.context = context;
        this.heartbeats = heartbeats;
        this.admissions = admissions;
        this.fence = fence;
        this.orderedToEnd = heartbeats.whileRosterStands(() -> context.state().members().stream()
                .filter(member -> !member.resumptions().isEmpty()
                        || context.state().layout().outdates(member.term()))
                .map(Member::term)
                .filter(heartbeats::isAlive)
                .toList());
        this.silence = new SilenceRule(context, heartbeats, storeAnswers);
        this.sickWorkers = new SickWorkers(context, heartbeats, storeLacksRuns, fence);
        this.slowWorkers = new SlowWorkers(
                context, heartbeats, () -> storeAnswers.getAsBoolean() && !storeLacksRuns.getAsBoolean(), fence);
        this.lastTickNanos = context.nanos();
        this.nextStallFenceNanos = context.nanos();
    }

    public void start() {
        slowWorkers.start();
    }

    /** May fence the term. */
    public void onHeartbeat(Member member, Report latest, Optional<Checkup> checkup) {
        slowWorkers.onHeartbeat(member, latest, checkup);
    }

    /** A join can be late, so it ends no term by itself. The term must still fall silent. */
    public void onJoin(Message.Join join) {
        Admissions.replacedBy(join, context.state()).forEach(term -> heartbeats.of(term).abandoned = true);
        slowWorkers.onJoin(join);
    }

    /** One closed connection may be chance. A second, or a refusal to open another, is a process that has gone. */
    public void onDisconnect(Address peer) {
        for (Member member : context.state().membersAt(peer).toList()) {
            if (context.nanos() < heartbeats.of(member.term()).countsDisconnectsUntilNanos) {
                HeartbeatTracker.Presence presence = heartbeats.of(member.term());
                long graceNanos = ++presence.disconnects > 1 ? 0 : presence.timeoutNanos / 3;
                presence.deadlineNanos = Math.min(presence.deadlineNanos, context.nanos() + graceNanos);
                if (presence.disconnects == 1 && heartbeats.isAlive(member.term())) {
                    // Only once, since each refusal is another disconnect.
                    context.ports().network().connect(peer);
                }
            }
        }
    }

    public void tick() {
        long now = context.nanos();
        // While this process was not running it could hear nobody.
        long elapsedNanos = now - lastTickNanos;
        long pausedNanos =
                Math.max(0, elapsedNanos - 2 * context.settings().tickInterval().toNanos());
        lastTickNanos = now;

        silence.tick(now);
        answered = 0;
        unanswered = 0;
        Set<Term> suspects = new TreeSet<>(orderedToEnd.get());
        for (HeartbeatTracker.Presence presence : heartbeats.alive()) {
            presence.deadlineNanos += presence.untold ? elapsedNanos : pausedNanos;
            if (presence.isResponsive(now)) {
                answered += presence.unanswered ? 0 : 1;
                unanswered += presence.unanswered ? 1 : 0;
            }
            if (presence.isQuiet(now)
                    || now >= presence.deadlineNanos
                    || presence.behindSinceNanos < now
                    || presence.stalled) {
                suspects.add(presence.term);
            } else {
                presence.wellSinceNanos = Long.MAX_VALUE;
            }
        }
        context.decisions().noteWhetherAlone(answered + unanswered == 0);
        // If nobody at all is heard, it is likely this controller that is cut off, and there is nobody to take over.
        if (answered + unanswered > 0 || admissions.isAnyoneWaiting()) {
            suspects.forEach(term -> check(context.state().member(term), heartbeats.of(term), now));
        }
        sickWorkers.tick();
        slowWorkers.tick(now);
    }

    public List<Problem> problems() {
        List<Problem> problems = new ArrayList<>(sickWorkers.problems());
        problems.addAll(slowWorkers.problems());
        // While decisions wait for the log, so do the answers of those whom they concern.
        if (unanswered > 0 && context.decisions().problem().isEmpty()) {
            problems.addFirst(WorkerProblem.WORKERS_UNREACHABLE.of(
                    context.exchange().address(),
                    "%d of %d workers do not hear the leading controller at %s, though it hears them; check the network from it to their ports"
                            .formatted(
                                    unanswered,
                                    answered + unanswered,
                                    context.exchange().address())));
        }
        return problems;
    }

    /** Its ranges can only go to workers that hear. If most do not, the fault is likely this leader's, and a standby takes over. */
    private boolean isWorthFencingAsDeaf(HeartbeatTracker.Presence presence, long now) {
        long others = answered - (presence.unanswered ? 0 : 1);
        return others > 0
                && (others >= unanswered
                        || presence.behindSinceNanos < now - TIMEOUTS_OF_LONG_PATIENCE * presence.timeoutNanos);
    }

    /** A spare that has never committed holds nothing up, and its next term is likely to fare the same. */
    private long patienceWithAStall(Member member, HeartbeatTracker.Presence presence) {
        boolean isIdle = member.role() == Role.SPARE
                && presence.report()
                        .filter(report -> report.counters().commits() == 0)
                        .isPresent();
        return (isIdle ? TIMEOUTS_OF_LONG_PATIENCE : 2) * context.failureTimeoutNanos()
                + ROUND_TRIPS_TO_COMMIT * presence.probeNanos;
    }

    private void check(Member member, HeartbeatTracker.Presence presence, long now) {
        long patienceNanos = 2 * context.failureTimeoutNanos();

        if (!member.resumptions().isEmpty()) {
            fence.accept(member, "an operator has resumed its output");
        } else if (context.state().layout().outdates(member.term())) {
            fence.accept(member, "an operator has adopted an output's new partitions");
        } else if (now >= presence.deadlineNanos && context.state().isDismissed(member)) {
            fence.accept(member, "it has left");
        } else if (now >= presence.deadlineNanos && presence.disconnects > 0) {
            fence.accept(member, "its connection closed");
        } else if (silence.isGone(member, now) && !context.state().isDismissed(member)) {
            fenceForSilence(member, "it has gone silent, and nobody is at its address");
        } else if (silence.hasBeenSilentTooLong(member, now)) {
            fenceForSilence(member, "it has gone silent");
        } else if (presence.behindSinceNanos < now
                && silence.hasWaitedOut(member, presence.behindSinceNanos + 4 * presence.timeoutNanos, now)
                && isWorthFencingAsDeaf(presence, now)) {
            fenceForSilence(member, "it does not hear the controller");
        } else if (presence.report().filter(this::isStuck).isEmpty()) {
            presence.wellSinceNanos = Long.MAX_VALUE;
        } else if (presence.wellSinceNanos < now - patienceWithAStall(member, presence) && now >= nextStallFenceNanos) {
            // One at a time: many stuck terms point at Kafka, and moving their ranges would only add to its load.
            nextStallFenceNanos = now + context.failureTimeoutNanos();
            context.ports().witness().saw(CoverageMark.STALLED_WORKER_FENCED);
            fence.accept(member, "it cannot commit or release, though its journal partition is well");
        } else if (!presence.probing) {
            if (presence.wellSinceNanos < now - patienceNanos) {
                context.ports().witness().saw(CoverageMark.STALLED_WORKER_WAITED_ITS_TURN);
            }
            probe(member, presence, now);
        }
    }

    private void fenceForSilence(Member member, String why) {
        HeartbeatTracker.Presence presence = heartbeats.of(member.term());
        if (!presence.abandoned) {
            silence.noteFence(context.nanos());
        }
        if (!presence.abandoned && !presence.starting) {
            slowWorkers.onFenceForSilence(member, Math.max(silence.quiet(), unanswered));
        }
        fence.accept(member, why);
    }

    /** A quota or a refusal that holds a worker back would hold back its finisher too, and a failover only adds to the trouble. */
    private boolean isStuck(Report report) {
        return heartbeats.isStalled(report) && (report.stuckOutputs().isEmpty() || !report.outputRefused());
    }

    /** Fencing a worker whose broker is sick gains nothing, so being stuck counts against it only while this controller gets through to its journal, and to the outputs that it waits for. */
    private void probe(Member member, HeartbeatTracker.Presence presence, long startNanos) {
        presence.probing = true;
        byte[] probe = JournalRecord.FORMAT.encode(new JournalRecord.Probe());
        List<Partition> outputs = presence.report().map(Report::stuckOutputs).orElse(List.of());
        AllOf<Long> answers = new AllOf<>(1 + outputs.size(), result -> {
            if (result instanceof Result.Ok && context.nanos() - startNanos < context.failureTimeoutNanos()) {
                presence.probeNanos = context.nanos() - startNanos;
                presence.wellSinceNanos = Math.min(presence.wellSinceNanos, context.nanos());
            } else {
                context.ports().witness().saw(CoverageMark.SICK_JOURNAL_SPARED_WORKER);
                presence.wellSinceNanos = Long.MAX_VALUE;
            }
            context.ports().loop().schedule(context.settings().heartbeatInterval(), () -> presence.probing = false);
        });
        Log log = context.ports().log();
        log.append(context.journal(member.admission().journal()), probe, answers.part(outputs.size()));
        for (int index = 0; index < outputs.size(); index++) {
            Consumer<Result<Long>> answer = answers.part(index);
            log.extent(outputs.get(index), extent -> answer.accept(extent.map(Log.Extent::end)));
        }
    }
}
