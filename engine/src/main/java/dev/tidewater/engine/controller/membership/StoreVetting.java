package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps out a worker until it has found in its store the job's latest marker, and a challenge that was written after it first asked.
 * It may go on asking, since a mount can be late. While no challenge can be written the marker is enough, because none of the worker's
 * uploads counts until it has met one.
 */
final class StoreVetting {
    private static final Logger LOG = LoggerFactory.getLogger(StoreVetting.class);
    private static final int TIMEOUTS_TO_SHOW_A_REFUSAL = 4;

    private record Refusal(Problem reason, long nanos) {}

    /** The first challenge that the worker with some nonce may answer, and when it last asked. */
    private record Application(long serial, long nanos) {}

    private final LeaderContext context;
    private final Challenges challenges;
    private final Map<Long, Application> applications = new HashMap<>();
    private final Map<String, Refusal> refusals = new TreeMap<>();

    StoreVetting(LeaderContext context, Challenges challenges) {
        this.challenges = challenges;
        this.context = context;
    }

    boolean passes(Message.Join join) {
        Optional<StoreMarker> latest = context.state().storeMarker();
        if (latest.isEmpty()) {
            return false;
        }
        String id = join.info().id();
        Optional<Problem> problem = join.store().problemOf(id);
        if (problem.isEmpty()) {
            refusals.remove(id);
        } else if (refusals.put(id, new Refusal(problem.get(), context.nanos())) == null) {
            LOG.warn("Refused {}: {}", id, problem.get());
        }
        long serial = serialFor(join);
        boolean met = challenges.isMet(join.store(), serial);
        if (!met) {
            challenges.challenge(join.info().address(), join.nonce(), serial);
        }
        // The marker may have been replaced while the worker was looking for it.
        StoreMarker enough = new StoreMarker(latest.get().prefix(), latest.get().number() - 1, 0);
        if (problem.isEmpty()
                && (met || challenges.cannotBeWritten())
                && join.store().found().filter(found -> found.isAtLeast(enough)).isPresent()) {
            return true;
        }
        context.decisions()
                .whenDurable(() -> context.exchange()
                        .send(join.info().address(), new Message.ExpectMarker(join.nonce(), latest.get())));
        return false;
    }

    List<Problem> problems() {
        long shownNanos = TIMEOUTS_TO_SHOW_A_REFUSAL * context.failureTimeoutNanos();
        refusals.values().removeIf(refusal -> context.nanos() - refusal.nanos() > shownNanos);
        applications.values().removeIf(application -> context.nanos() - application.nanos() > shownNanos);
        List<Problem> problems = new ArrayList<>();
        refusals.forEach((id, refusal) -> problems.add(refusal.reason().prefixed("worker " + id + " cannot join: ")));
        return problems;
    }

    private long serialFor(Message.Join join) {
        Application earlier = applications.get(join.nonce());
        long serial = earlier != null ? earlier.serial() : challenges.nextSerial();
        applications.put(join.nonce(), new Application(serial, context.nanos()));
        return serial;
    }
}
