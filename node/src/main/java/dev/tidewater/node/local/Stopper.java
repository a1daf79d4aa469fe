package dev.tidewater.node.local;

import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.remote.Poll;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Stops processes: controllers first, so that none mistakes this for a failure, and the broker last. */
final class Stopper {
    /** Nodes have nothing to save, so this is only for one that is paused or stuck. */
    private static final Duration NODE_GRACE = Duration.ofSeconds(3);

    private static final Duration FINISHING_GRACE = Duration.ofSeconds(10);

    /** For a worker to hear of its fence, and close the job's resources. */
    private static final Duration CLOSING_GRACE = Duration.ofSeconds(6);

    private static final Duration BROKER_GRACE = Duration.ofSeconds(20);
    private static final Duration AFTER_KILL = Duration.ofSeconds(30);

    private Stopper() {}

    /**
     * Has a controller fence the workers and publish their last results, which Kafka may have lost all trace of after a long stop.
     * It gives up on a job that is stuck, since {@link #stop} loses nothing either.
     *
     * @param hasWorkers asks the controller, and is false too if none answers
     */
    static void finishWorkers(List<Member> members, BooleanSupplier hasWorkers) {
        if (members.stream().anyMatch(member -> member.is(Member.CONTROLLER)) && hasWorkers.getAsBoolean()) {
            List<Member> workers =
                    members.stream().filter(member -> member.is(Member.WORKER)).toList();
            workers.forEach(Member::terminate);
            if (Poll.until(FINISHING_GRACE, () -> !hasWorkers.getAsBoolean())) {
                var _ = Poll.until(CLOSING_GRACE, () -> workers.stream().noneMatch(Member::isAlive));
            }
        }
    }

    /** The workers of a job that has ended close its resources, and exit by themselves. */
    static void stopEnded(List<Member> members) {
        var _ = Poll.until(
                CLOSING_GRACE,
                () -> members.stream().noneMatch(member -> member.is(Member.WORKER) && member.isAlive()));
        stop(members.stream().filter(member -> !member.is(Member.BROKER)).toList());
    }

    static void stop(List<Member> members) {
        stop(members, Member.CONTROLLER, NODE_GRACE);
        // On SIGTERM they would wait for a controller to move their ranges.
        members.stream().filter(member -> member.is(Member.WORKER)).forEach(Member::kill);
        stop(members, Member.WORKER, NODE_GRACE);
        stop(members, Member.BROKER, BROKER_GRACE);
    }

    private static void stop(List<Member> members, String kind, Duration grace) {
        List<Member> group = members.stream().filter(member -> member.is(kind)).toList();
        BooleanSupplier gone = () -> group.stream().noneMatch(Member::isAlive);
        group.forEach(Member::terminate);
        if (!Poll.until(grace, gone)) {
            group.forEach(Member::kill);
            if (!Poll.until(AFTER_KILL, gone)) {
                List<Long> pids =
                        group.stream().filter(Member::isAlive).map(Member::pid).toList();
                throw new ProblemException("could not stop the processes " + pids + "; are they another user's?");
            }
        }
    }
}
