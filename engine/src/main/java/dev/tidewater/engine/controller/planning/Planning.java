package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.Admissions;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Readiness;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Wires the three causes of a plan to {@link Plans}, and is all that the rest of the leader sees of them. */
public final class Planning {
    private final Loads loads;
    private final Plans plans;
    private final CommandQueue orders;
    private final JoinsAndLeaves joinsAndLeaves;
    private final Autoscaler autopilot;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;

    /** Under this layout no range cut a key group that must stay whole. This leader's plans cut none, but another layout may ask for more. */
    private @Nullable JobTopology alignedFor;

    /** @param fence ends a worker's term, for a reason */
    public Planning(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Admissions admissions,
            Scaling scaling,
            BiConsumer<Member, String> fence) {
        ConnectionWarmup introductions = new ConnectionWarmup(context, heartbeats);
        this.loads = new Loads(context, heartbeats);
        this.plans = new Plans(context, heartbeats, loads, introductions, scaling.useAllWorkers());
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.orders = new CommandQueue(context, plans, introductions);
        Restarts restarts = new Restarts(context, heartbeats, admissions, plans.candidates(), plans.holdings());
        this.joinsAndLeaves = new JoinsAndLeaves(context, plans, admissions, restarts, scaling.useAllWorkers(), fence);
        this.autopilot = new Autoscaler(context, heartbeats, plans, loads, scaling);
    }

    /** Sets the scaling policies going. */
    public void start() {
        loads.start();
        autopilot.start();
    }

    /** Plans for the workers that have failed, stopped or joined. */
    public void tick() {
        joinsAndLeaves.tick();
        JobTopology layout = state.layout();
        if (!layout.equals(alignedFor)) {
            alignedFor = plans.proposer().cutsKeyGroups() ? null : layout;
            plans.enactWhenIntroduced(plans.proposer()::alignKeyGroups);
        }
    }

    public void take(Request.Order order, Consumer<Verdict> then) {
        orders.take(order, then);
    }

    /** Gives each of these current epochs a successor with the same keys and the same owner. */
    public void renew(List<EpochState> epochStates, String reason) {
        plans.renew(epochStates, reason);
    }

    /** Whether a worker should keep its frozen copies a little longer, and stay if it is released, since the next order may well give them back. */
    public boolean mayCallBack(Term worker) {
        return orders.isWavering() && heartbeats.stanceOf(worker) != Readiness.STOPPING;
    }

    public Verdict preview(Command command) {
        return plans.preview(command);
    }

    public List<Problem> problems() {
        return plans.candidates().heldBack().stream().toList();
    }

    public JobStatus.Capacity capacity() {
        return autopilot.capacity();
    }
}
