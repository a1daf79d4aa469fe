package dev.tidewater.verify.sim.world;

/** What only a move of much state, or a slow one, can reach. */
public enum MoveSituation {
    TURN_AWAITED
}
