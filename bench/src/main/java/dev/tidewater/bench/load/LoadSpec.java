package dev.tidewater.bench.load;

import dev.tidewater.bench.oracle.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * What a load is made of. All shards of a run must agree on the seeds, the meters, the slots and the traffic.
 *
 * @param isSparse see {@link History}
 * @param imported whether the job has the history already, but for its aged days
 * @param agedDays how many of the history's last days are sent to all meters a day at a time
 * @param lanes pairs of a sender and a receiver thread
 * @param linger how long the producer may wait to fill a batch; it counts as latency
 * @param accounts whether the job has its second stage
 */
public record LoadSpec(
        long seed,
        long historySeed,
        int meters,
        int historySlots,
        boolean isSparse,
        boolean imported,
        int agedDays,
        Traffic traffic,
        Shard shard,
        int lanes,
        Duration linger,
        boolean accounts) {

    /** What the metering job's own generator needs, to make the history that the oracle expects. */
    public List<String> generatorArguments() {
        List<String> arguments = new ArrayList<>(List.of(
                "seed=" + historySeed,
                "meters=" + meters,
                "slots=" + history().endOf(freshDays()),
                "first-slot=" + history().firstSlot()));
        if (isSparse) {
            arguments.add("sparse=true");
        }
        return arguments;
    }

    /** The days before the aged ones, which a meter gets all at once. */
    int freshDays() {
        return Math.max(0, history().days() - agedDays);
    }

    History history() {
        return new History(historySeed, MeterClock.FIRST_LIVE_SLOT - historySlots, historySlots, isSparse);
    }
}
