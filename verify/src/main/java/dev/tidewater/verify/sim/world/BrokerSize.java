package dev.tidewater.verify.sim.world;

import dev.tidewater.engine.port.OutputLog;

/** How many batches the brokers take between stages. With few, a job of two or three partitions behaves as one of hundreds does. */
public enum BrokerSize {
    USUAL(OutputLog.KAFKA_BATCHES_PER_SECOND),
    SMALL(40),
    TINY(20);

    private final int batchesPerSecond;

    BrokerSize(int batchesPerSecond) {
        this.batchesPerSecond = batchesPerSecond;
    }

    public static BrokerSize ofSeed(long seed) {
        return switch ((int) (seed % 7)) {
            case 3 -> SMALL;
            case 5, 6 -> TINY;
            default -> USUAL;
        };
    }

    public int batchesPerSecond() {
        return batchesPerSecond;
    }
}
