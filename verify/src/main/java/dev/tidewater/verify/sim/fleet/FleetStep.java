package dev.tidewater.verify.sim.fleet;

import java.util.List;

/** What can happen to a fleet once all its workers have joined. The first order also starts the load. */
public enum FleetStep {
    /** Orders five eighths of the peak. */
    USUAL,
    /** Orders the peak. */
    PEAK,
    /** Ten seconds pass. */
    STEADY,
    /**
     * From now on some results have other keys than their events, as in the main job they do not. Every failover that meets an election
     * must then ask every partition of those outputs.
     */
    SCATTER,
    /** One worker in a hundred is switched off. */
    LOSE_FEW,
    /** Half the workers stall for longer than the failure timeout, but not twice as long. */
    STALL,
    /**
     * A third of the workers and the leading controller lose power, and so does a broker, whose partitions have other leaders after
     * ten seconds. As many new workers, and the controller, start once results flow again.
     */
    ZONE,
    /** Every process is killed, and starts again after three seconds. So do the brokers. */
    RESTART,
    /** Orders the other of the two sizes, and loses the zone once that plan is logged. */
    ZONE_IN_MOVE,
    /** The same with a restart. */
    RESTART_IN_MOVE;

    /** An evening, a night, and a bad morning. */
    public static final List<FleetStep> DEFAULT =
            List.of(USUAL, STEADY, PEAK, STEADY, LOSE_FEW, USUAL, STALL, ZONE_IN_MOVE, RESTART, ZONE, RESTART_IN_MOVE);
}
