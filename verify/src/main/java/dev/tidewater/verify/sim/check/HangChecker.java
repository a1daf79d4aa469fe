package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A busy worker is never fenced, and only a call that hangs is given up on. While nothing else goes wrong such a call costs one
 * restart, and then blocks only its own range. Whatever goes wrong, no process that starts after the job knows of it makes it again.
 */
public final class HangChecker {
    private record Life(String host, long number) {}

    private final Timeline timeline;
    private final Map<Life, Long> startNanos = new HashMap<>();
    private final Map<Life, Long> nonces = new HashMap<>();
    private final Map<Life, CallSite> hungOn = new HashMap<>();
    private final Map<Long, Life> lives = new HashMap<>();
    private final Map<CallSite, Long> knownSinceNanos = new HashMap<>();
    private final Set<CallSite> haveHung = new HashSet<>();
    private boolean mayFence;
    private boolean mayFail;

    public HangChecker(World world) {
        this.timeline = world.timeline();
    }

    /** From now on a worker may be fenced for a good reason. */
    public void expectFences() {
        mayFence = true;
    }

    /** From now on a worker may be lost in the middle of a call that hangs, before it has told anybody. */
    public void expectFaults() {
        mayFail = true;
    }

    public void onStart(Machine machine) {
        startNanos.put(lifeOf(machine), timeline.now());
    }

    /** @param inTimestamp if so, each worker with a range of that partition may meet it before any has given up */
    public void onHang(Machine machine, CallSite site, boolean inTimestamp) {
        boolean wasKnown =
                startNanos.getOrDefault(lifeOf(machine), 0L) > knownSinceNanos.getOrDefault(site, Long.MAX_VALUE);
        if (wasKnown || !(haveHung.add(site) || inTimestamp || mayFail)) {
            // This runs inside the job's code, and the engine would catch what it threw.
            timeline.after(0, () -> {
                throw new Violation("P5", machine + " hangs on " + site + ", which has cost a restart already");
            });
        }
        hungOn.put(lifeOf(machine), site);
    }

    /** Sees what the controllers send and hear. */
    public void onMessage(Message message) {
        switch (message) {
            case Message.Join join -> onJoin(join);
            case Message.TimedOut report -> onTimedOut(report);
            case Message.Assignment assignment ->
                assignment.hungCalls().forEach(call -> knownSinceNanos.putIfAbsent(call.site(), timeline.now()));
            default -> {}
        }
    }

    /** Says how the status differs from that of a job which is blocked here and nowhere else. */
    public static Optional<String> uncontained(Optional<JobStatus> status, CallSite site) {
        List<RangeStatus> ranges = status.map(JobStatus::ranges).orElse(List.of());
        List<RangeStatus> behind = ranges.stream()
                .filter(range -> range.lag() != 0
                        || range.phase() != RangeStatus.Phase.SETTLED
                        || range.blockedOn().isPresent())
                .toList();
        if (behind.size() != 1 || !behind.getFirst().blockedOn().equals(Optional.of(site))) {
            return Optional.of("these ranges are not at rest: " + behind);
        }
        boolean explained = status.orElseThrow().problems().stream()
                .filter(problem -> problem.remedy().equals(Optional.of(site.skipCommand())))
                .map(Problem::text)
                .anyMatch(text -> text.contains(site.retryCommand()) && text.endsWith(site.skipCommand()));
        return explained ? Optional.empty() : Optional.of("the status does not give the ways out");
    }

    /** Lets time pass until nothing is in the way of a goal. */
    public static void await(Patience patience, String goal, Supplier<Optional<String>> obstacle) {
        Optional<String> left = patience.outwait(obstacle);
        if (left.isPresent()) {
            throw new Violation("P5", "waiting for " + goal + ": " + left.get());
        }
    }

    private void onJoin(Message.Join join) {
        Life life = new Life(
                join.info().address().text().split(":", 2)[0], join.info().pid());
        Long earlier = nonces.put(life, join.nonce());
        lives.put(join.nonce(), life);
        if (earlier != null && earlier != join.nonce() && !mayFence) {
            throw new Violation("P5", life.host() + " was fenced, although it was only busy");
        }
    }

    private void onTimedOut(Message.TimedOut report) {
        Optional<CallSite> truth = Optional.ofNullable(hungOn.get(lives.get(report.nonce())));
        if (truth.isEmpty() || !truth.equals(report.call().map(HungCall::site))) {
            throw new Violation("P5", "a worker reports " + report + ", but the call that it hangs on is " + truth);
        }
    }

    private static Life lifeOf(Machine machine) {
        return new Life(machine.host(), machine.lives());
    }
}
