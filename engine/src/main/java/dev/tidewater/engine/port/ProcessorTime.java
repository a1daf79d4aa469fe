package dev.tidewater.engine.port;

/**
 * Running totals that tell a process which is denied the processor from one that keeps it busy.
 *
 * @param deniedNanos how long the engine's thread could not run, whether or not for other threads of this process
 * @param usedNanos what all its threads have used
 */
public record ProcessorTime(long deniedNanos, long usedNanos) {
    public static final ProcessorTime UNKNOWN = new ProcessorTime(0, 0);
}
