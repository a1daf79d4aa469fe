package dev.tidewater.node.local;

import java.util.Optional;

/**
 * A process that a local cluster started. It may have ended since.
 *
 * @param started tells it from a later process with the same pid
 * @param http the base URL of its API, unless it is the broker
 * @param guestAddress where it listens, if it is a controller that is not one of the cluster's own
 */
public record Member(
        String id, String kind, long pid, String started, Optional<String> http, Optional<String> guestAddress) {
    static final String BROKER = "broker";
    static final String CONTROLLER = "controller";
    static final String WORKER = "worker";

    boolean is(String wantedKind) {
        return kind.equals(wantedKind);
    }

    boolean isAlive() {
        return StartTimes.of(pid).filter(started::equals).isPresent();
    }

    void terminate() {
        handle().ifPresent(ProcessHandle::destroy);
    }

    void kill() {
        handle().ifPresent(ProcessHandle::destroyForcibly);
    }

    private Optional<ProcessHandle> handle() {
        return ProcessHandle.of(pid).filter(_ -> isAlive());
    }
}
