package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.journal.output.StampLifetimes;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Admission;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.problem.KafkaProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Waits until a fenced term can have no batch on its way to an output. A worker that is paused or cut off may hold one of a commit
 * that the journal has lost, and no search would find it. The wait ends when the worker's process is seen or said to be gone, a little after
 * that process has given the term up, or when the term's stamps have grown too old to be taken.
 */
final class LastBatches {
    /** A batch may wait in the Kafka client, and then spend ten seconds on its way. */
    private static final long AFTER_GIVING_UP_NANOS =
            Log.MAX_PUBLISH_WAIT_NANOS + Duration.ofSeconds(10).toNanos();

    /** The offsets of the term's first fence and of this leader's, which is later if an earlier leader began the failover. */
    record Fences(long first, long own) {}

    private final LeaderContext context;
    private final Admission admission;
    private final Fences fences;
    private final Runnable onOver;
    private final StampLifetimes lifetimes;
    private final long sinceNanos;
    private long untilNanos = Long.MAX_VALUE;
    private long round;
    private long refusedRound = Long.MIN_VALUE;
    private boolean findingAge;
    private boolean over;

    private LastBatches(LeaderContext context, Admission admission, Fences fences, Runnable onOver) {
        this.fences = fences;
        this.context = context;
        this.admission = admission;
        this.onOver = onOver;
        this.lifetimes = new StampLifetimes(context.ports().log());
        this.sinceNanos = context.nanos();
    }

    /** The term's fence must be in its journal. An operator who accepts the risk ends the wait too. */
    static LastBatches await(LeaderContext context, Admission admission, Fences fences, Runnable onOver) {
        LastBatches wait = new LastBatches(context, admission, fences, onOver);
        context.ports().loop().schedule(0, wait::tick);
        return wait;
    }

    /** The join asks for a new term in place of this one. */
    void onJoin(Message.Join join) {
        endIn(join.rejoins() ? AFTER_GIVING_UP_NANOS : 0);
    }

    /** One closed connection may be chance. Another, of the one that replaced it, is a process that has gone. */
    void onDisconnect(Address peer) {
        if (peer.equals(address())) {
            if (refusedRound == round - 1) {
                endIn(0);
            }
            refusedRound = round;
        }
    }

    /** Whether it has lasted for longer than a worker takes to show that it has gone. */
    boolean holdsUpTheFailover() {
        return !over && context.nanos() - sinceNanos > 2 * context.failureTimeoutNanos();
    }

    Optional<Problem> problem() {
        if (!holdsUpTheFailover()) {
            return Optional.empty();
        }
        String command = "tidewater worker-gone --worker " + admission.info().id();
        String text = "waits until no result of that worker can still be on its way, since its journal may have lost"
                + " commits when it changed its leader twice. It goes on by itself once the worker is heard again or its"
                + " process is seen to be gone, and at the latest after "
                + wholeWait().toSeconds()
                + " s. If its machine is off, run '" + command
                + "'. To risk repeated results instead, run 'tidewater accept-loss'";
        return Optional.of(KafkaProblem.JOURNAL_TAIL_UNCHECKED
                .of(context.journal(admission.journal()), text)
                .withRemedy(command));
    }

    private void tick() {
        if (round % 8 == 0) {
            outputs().forEach(lifetimes::refresh);
            endIfFirstFenceIsOld();
        }
        if (context.state().hasEnded(admission.term())) {
            return;
        }
        if (context.nanos() >= untilNanos
                || context.nanos() - sinceNanos >= wholeWait().toNanos()
                || context.state().tails().isAccepted(admission.term())
                || context.state().tails().isGone(admission.term())
                || hasAnHeirAtItsAddress()) {
            over = true;
            onOver.run();
            return;
        }
        round++;
        // A worker that lives joins again, and the address of one that does not refuses the connection.
        context.exchange().send(address(), new Message.Evicted(admission.nonce()));
        context.ports().loop().schedule(context.settings().heartbeatInterval(), this::tick);
    }

    /** No stamp is later than that fence, so leaders that follow each other need not each wait afresh. */
    private void endIfFirstFenceIsOld() {
        Log log = context.ports().log();
        if (fences.first() == fences.own() || findingAge || log.isTimeInDoubt()) {
            return;
        }
        findingAge = true;
        long oldMillis = log.nowMillis() - wholeWait().toMillis();
        log.findFirstSince(context.journal(admission.journal()), oldMillis, result -> {
            findingAge = false;
            // A broker that does not find this leader's fence is behind.
            if (result instanceof Result.Ok<Long>(Long young) && young > fences.first() && young <= fences.own()) {
                endIn(0);
            }
        });
    }

    private boolean hasAnHeirAtItsAddress() {
        return context.state().members().stream()
                .anyMatch(member -> member.address().equals(address())
                        && member.term().number() > admission.term().number());
    }

    private void endIn(long nanos) {
        untilNanos = Math.min(untilNanos, context.nanos() + nanos);
    }

    private Duration wholeWait() {
        return outputs().stream()
                .map(lifetimes::byAgreedClocks)
                .max(Duration::compareTo)
                .orElse(Duration.ZERO);
    }

    private List<String> outputs() {
        return context.state().layout().outputs().stream()
                .map(JobTopology.Topic::name)
                .toList();
    }

    private Address address() {
        return admission.info().address();
    }
}
