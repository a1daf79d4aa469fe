package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.schema.Code;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Where workers of a later graph wait for the job to change to it. They are vetted as any others, and given nothing. */
public final class GraphLobby {
    private record Waiter(long nonce, Code code, long askedNanos) {}

    private final LeaderContext context;
    private final CompatibilityGate gate;

    /** Those that have passed, by id. */
    private final Map<String, Waiter> waiters = new TreeMap<>();

    GraphLobby(LeaderContext context, Supplier<Optional<List<Checkpoint>>> roots) {
        this.context = context;
        this.gate = new CompatibilityGate(context, roots, true);
    }

    /** Returns whether the worker belongs here, and so is not to be admitted. */
    boolean receive(Message.Join join) {
        Code code = join.code();
        if (code.graphVersion() <= context.state().layout().graphVersion() || !gate.hasAnotherGraph(code)) {
            return false;
        }
        Waiter earlier = waiters.remove(join.info().id());
        if ((earlier != null && earlier.nonce() == join.nonce()) || gate.passes(join)) {
            waiters.put(join.info().id(), new Waiter(join.nonce(), code, context.nanos()));
        }
        return true;
    }

    /** Has every waiter vetted again when it next asks, since other code has been at work. */
    public void vetAgain() {
        waiters.clear();
    }

    /** The code of each worker that has passed and still asks, by id. */
    public Map<String, Code> waiting() {
        waiters.values().removeIf(waiter -> context.nanos() - waiter.askedNanos() > context.failureTimeoutNanos());
        Map<String, Code> codes = new TreeMap<>();
        waiters.forEach((id, waiter) -> codes.put(id, waiter.code()));
        return codes;
    }

    List<Problem> problems() {
        return gate.problems();
    }
}
