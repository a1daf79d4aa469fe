package dev.tidewater.bench.engine;

import dev.tidewater.bench.engine.TidewaterApi.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;

/** Waits for a job whose nodes somebody else is starting, in whatever order they come up. */
final class Awaiting {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    /** With no change seen. A controller starts only when the import of a history has ended. */
    private static final Duration PATIENCE = Duration.ofMinutes(30);

    private static final long GIGABYTE = 1_000_000_000;

    private Awaiting() {}

    static Status status(TidewaterApi api, String what, Predicate<Status> condition) throws InterruptedException {
        long startNanos = System.nanoTime();
        long changedNanos = startNanos;
        String said = "";
        while (System.nanoTime() - changedNanos < PATIENCE.toNanos()) {
            String seen;
            try {
                Status status = api.status();
                if (condition.test(status)) {
                    return status;
                }
                seen = status.everyone().size() + " workers have joined, and have "
                        + Math.ceilDiv(status.plan().bytesLeft(), GIGABYTE) + " GB to copy";
            } catch (IOException e) {
                seen = e.toString();
            }
            if (!seen.equals(said)) {
                said = seen;
                changedNanos = System.nanoTime();
                System.out.printf(
                        "%4d s  Waiting for %s: %s%n", (System.nanoTime() - startNanos) / 1_000_000_000, what, seen);
            }
            Thread.sleep(PAUSE);
        }
        throw new BenchException("waited " + PATIENCE.toMinutes() + " minutes in vain for " + what + ": " + said);
    }
}
