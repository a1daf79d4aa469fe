package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a standby overhears of workers that get no answer from the leader. A leader that is cut off from them, in one direction or
 * both, goes on writing the control log, so nothing else would make a standby take over.
 */
public final class UnansweredWorkers {
    private static final int TIMEOUTS_OF_PATIENCE = 6;
    private static final int TIMEOUTS_REMEMBERED = 2;
    private static final int MAX_DOUBLINGS = 16;
    private static final long FORGOTTEN_AFTER_NANOS = Duration.ofHours(2).toNanos();

    /** One worker that says so. */
    private static final class Complaint {
        long heardNanos;
        long nextCallNanos;

        /** Whether it has answered this standby's last call, even if only to decline it. */
        boolean reached;
    }

    private final Loop loop;
    private final RpcEndpoint exchange;
    private final Settings settings;
    private final String job;
    private final long timeoutNanos;
    private final Map<String, Complaint> byId = new LinkedHashMap<>();
    private ControlState state = new ControlState();
    private long doubtedSinceNanos = Long.MAX_VALUE;
    private boolean leaderIsAlone;

    /** If the next leader does no better, controllers must not go on deposing each other. */
    private int doublings;

    private long claimedNanos;

    public UnansweredWorkers(Loop loop, RpcEndpoint exchange, Settings settings, String job) {
        this.loop = loop;
        this.exchange = exchange;
        this.settings = settings;
        this.job = job;
        this.timeoutNanos = settings.failureTimeout().toNanos();
    }

    /** Sets what the standby has read of the log. */
    void follow(ControlState latest) {
        state = latest;
        waitAfresh();
    }

    public void onNotice(Message.Notice notice) {
        if (notice instanceof Message.Heartbeat beat) {
            state.findMember(beat.term())
                    .filter(member -> member.admission().nonce() == beat.nonce())
                    .ifPresent(member -> note(member.id(), beat.address(), beat.unanswered()));
        } else if (notice instanceof Message.Join join
                && join.job().equals(job)
                && state.storeMarker().isPresent()) {
            // The first thing that a leader tells an applicant is which marker to look for.
            note(
                    join.info().id(),
                    join.info().address(),
                    join.store().found().isEmpty() && join.store().problem().isEmpty());
        }
    }

    /** For a new leader, or one that the log holds up, and which is therefore not to blame. */
    void waitAfresh() {
        doubtedSinceNanos = Long.MAX_VALUE;
    }

    void noteWhetherLeaderIsAlone(boolean alone) {
        leaderIsAlone = alone;
    }

    /**
     * Whether this standby can reach more workers than the leader can, and has for some time. A worker that says nothing counts for
     * the leader, unless that hears nobody. It then fences nobody either, so its members may long be dead.
     */
    boolean outnumberTheRest() {
        long now = loop.nanos();
        byId.values().removeIf(complaint -> now - complaint.heardNanos > TIMEOUTS_REMEMBERED * timeoutNanos);
        Set<String> reached = byId.entrySet().stream()
                .filter(entry -> entry.getValue().reached)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        if (reached.isEmpty() || (!leaderIsAlone && reached.size() <= membersBesides(reached))) {
            waitAfresh();
            doublings = now - claimedNanos > FORGOTTEN_AFTER_NANOS ? 0 : doublings;
            return false;
        }
        doubtedSinceNanos = Math.min(doubtedSinceNanos, now);
        return now - doubtedSinceNanos > (TIMEOUTS_OF_PATIENCE * timeoutNanos) << doublings;
    }

    void onClaim() {
        doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
        claimedNanos = loop.nanos();
        waitAfresh();
    }

    private long membersBesides(Set<String> ids) {
        return state.members().stream()
                .filter(member -> !ids.contains(member.id()))
                .count();
    }

    private void note(String id, Address address, boolean unanswered) {
        if (!unanswered) {
            byId.remove(id);
            return;
        }
        long now = loop.nanos();
        Complaint complaint = byId.computeIfAbsent(id, _ -> {
            Complaint first = new Complaint();
            // Every applicant is unanswered for a moment.
            first.nextCallNanos = now + timeoutNanos;
            return first;
        });
        complaint.heardNanos = now;
        if (now >= complaint.nextCallNanos) {
            complaint.nextCallNanos = now + 2 * timeoutNanos;
            exchange.call(
                    address,
                    "",
                    new Request.Describe(),
                    Response.Status.class,
                    settings.failureTimeout(),
                    answer -> complaint.reached =
                            answer instanceof Result.Failed<?> failed && failed.fault() == Result.Fault.REFUSED);
        }
    }
}
