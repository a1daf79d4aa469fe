package dev.tidewater.verify.sim;

import java.time.Duration;

/** A limit on another process that does not tighten when the machine is crowded. */
final class ProcessorTime {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    /** A process that has had less than one part in this many of a core for so long is stuck, and not merely crowded. */
    private static final int LEAST_SHARE_ONE_IN = 100;

    private static final Duration STUCK_AFTER = Duration.ofMinutes(20);

    private ProcessorTime() {}

    /** Waits until the process has ended, has used up the budget, or is stuck. */
    static boolean endsWithin(Process process, Duration budget) throws InterruptedException {
        Duration waited = Duration.ZERO;
        Duration usedBefore = Duration.ZERO;
        while (!process.waitFor(BETWEEN_LOOKS)) {
            Duration used = process.info().totalCpuDuration().orElse(usedBefore);
            if (used.compareTo(budget) > 0) {
                return false;
            }
            waited = waited.plus(BETWEEN_LOOKS);
            if (used.minus(usedBefore).multipliedBy(LEAST_SHARE_ONE_IN).compareTo(STUCK_AFTER) >= 0) {
                usedBefore = used;
                waited = Duration.ZERO;
            } else if (waited.compareTo(STUCK_AFTER) > 0) {
                return false;
            }
        }
        return true;
    }
}
