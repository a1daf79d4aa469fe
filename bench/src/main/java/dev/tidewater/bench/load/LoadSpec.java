package dev.tidewater.bench.load;

import dev.tidewater.bench.oracle.History;
import java.time.Duration;

/**
 * What a load is made of. All shards of a run must agree on the seed, the meters, the slots and the traffic.
 *
 * @param lanes pairs of a sender and a receiver thread
 * @param linger how long the producer may wait to fill a batch; it counts as latency
 */
public record LoadSpec(
        long seed, int meters, int historySlots, Traffic traffic, Shard shard, int lanes, Duration linger) {

    History history() {
        return new History(seed, MeterClock.FIRST_LIVE_SLOT - historySlots, historySlots);
    }
}
