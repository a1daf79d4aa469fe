package dev.tidewater.engine.port;

/**
 * Running totals that tell a process which is denied the processor from one that keeps it busy.
 *
 * @param deniedNanos how long the engine's thread could not run, whether or not for other threads of this process
 * @param usedNanos what all its threads have used
 * @param withheldNanos about how long a hypervisor or other processes kept that thread from running, in slices of any length
 */
public record ProcessorTime(long deniedNanos, long usedNanos, long withheldNanos) {
    public static final ProcessorTime UNKNOWN = new ProcessorTime(0, 0, 0);
}
