package dev.tidewater.verify.sim;

import dev.tidewater.verify.sim.world.Trace;

/**
 * The main class of a JVM whose engine has a planted bug. It prints {@code SEED CHECKER MESSAGE} for each seed that
 * fails, and exits at the first that the wanted checker fails.
 */
final class Hunt {
    private Hunt() {}

    /** Takes the checker, the job, the first seed, the number of seeds and the number of threads. */
    static void main(String[] arguments) {
        Trace.silence();
        SimulatedJob job = SimulatedJob.valueOf(arguments[1]);
        long firstSeed = Long.parseLong(arguments[2]);
        Campaign.run(job, firstSeed, Long.parseLong(arguments[3]), Integer.parseInt(arguments[4]), failed -> {
            String reason = String.valueOf(failed.failure()).lines().findFirst().orElse("");
            System.out.println(failed.seed() + " " + catcherOf(failed) + " " + reason);
            if (catcherOf(failed).equals(arguments[0])) {
                System.exit(0);
            }
        });
    }

    /** The class that threw: a checker, or one of the engine's own that asserts an invariant. */
    private static String catcherOf(Outcome failed) {
        StackTraceElement[] frames = failed.failure().getStackTrace();
        return frames.length == 0 ? "unknown" : frames[0].getClassName().replaceAll(".*\\.|\\$.*", "");
    }
}
