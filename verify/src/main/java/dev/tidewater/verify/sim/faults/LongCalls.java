package dev.tidewater.verify.sim.faults;

import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.worker.CallWatch;
import dev.tidewater.engine.worker.Worker;
import dev.tidewater.verify.sim.check.HangChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the job's calls slow or endless. It also plays each worker's watching thread, and the supervisor that restarts it. */
public final class LongCalls {
    private static final Logger LOG = LoggerFactory.getLogger(LongCalls.class);

    private record Trap(CallSite site, boolean inTimestamp) {}

    private final Timeline timeline;
    private final Dice dice;
    private final Cluster cluster;
    private final HangChecker checker;
    private final long lookNanos;
    private final Map<String, Trap> traps = new HashMap<>();
    private @Nullable Consumer<Machine> onNextCall;

    public LongCalls(World world, Scenario scenario, Cluster cluster, HangChecker checker) {
        this.timeline = world.timeline();
        this.dice = world.dice().fork();
        this.cluster = cluster;
        this.checker = checker;
        this.lookNanos = scenario.settings().heartbeatInterval().toNanos();
        cluster.onWorkerStart(this::watch);
    }

    /** Runs inside the job's code, which names the call. */
    public void onCall(String call) {
        Trap trap = traps.get(call);
        Consumer<Machine> action = onNextCall;
        if (trap != null) {
            LOG.info("hanging on {}", call);
            checker.onHang(caller(), trap.site(), trap.inTimestamp());
            throw new SimLoop.Hang();
        } else if (action != null) {
            onNextCall = null;
            action.accept(caller());
        }
    }

    public void hangOn(String call, CallSite site, boolean inTimestamp) {
        traps.put(call, new Trap(site, inTimestamp));
    }

    /** No call that has not begun yet will hang. */
    public void cure() {
        traps.clear();
    }

    /** @param onBegun is told which machine makes the call */
    public void slowDownNextCall(long nanos, Consumer<Machine> onBegun) {
        onNextCall = machine -> {
            LOG.info("a call takes {} ms", nanos / Timeline.MILLIS);
            machine.loop().occupy(nanos);
            onBegun.accept(machine);
        };
    }

    private Machine caller() {
        return cluster.workers().stream()
                .filter(machine -> machine.host().equals(timeline.speaker()))
                .findFirst()
                .orElseThrow();
    }

    private void watch(Machine machine, Worker worker) {
        checker.onStart(machine);
        CallWatch watch = worker.watchCalls(List::of, () -> {
            LOG.info("{} exits", machine);
            machine.kill();
            timeline.after(dice.spread(Timeline.MILLIS, 3 * Timeline.SECONDS), () -> cluster.boot(machine));
        });
        lookLater(machine.loop(), watch);
    }

    /** Its clock leaves out no pause, not even a suspension. */
    private void lookLater(SimLoop process, CallWatch watch) {
        timeline.after(
                lookNanos,
                () -> process.runBeside(() -> {
                    watch.look(timeline.now());
                    lookLater(process, watch);
                }));
    }
}
