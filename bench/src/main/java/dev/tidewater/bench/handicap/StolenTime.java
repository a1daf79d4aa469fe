package dev.tidewater.bench.handicap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The processor time that this machine has used, and that a hypervisor has kept from it, in ticks. It is a handicap that nobody chose. */
public record StolenTime(long usedTicks, long stolenTicks) {
    /** Zero where the system does not say. */
    public static StolenTime soFar() {
        try {
            // cpu user nice system idle iowait irq softirq steal
            String[] ticks =
                    Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
            long used = Long.parseLong(ticks[1]) + Long.parseLong(ticks[2]) + Long.parseLong(ticks[3]);
            return new StolenTime(used, Long.parseLong(ticks[8]));
        } catch (IOException _) {
            return new StolenTime(0, 0);
        }
    }

    /** Of the time that the machine wanted. */
    public long percentSince(StolenTime before) {
        long stolen = stolenTicks - before.stolenTicks;
        return 100 * stolen / Math.max(1, stolen + usedTicks - before.usedTicks);
    }
}
