package dev.tidewater.api.flow;

/** How a key's late records come to an operator, from best to worst. It says whether the operator may make each wait for its turn. */
enum Arrival {
    /** In the order of the watermarks that they met at their source. */
    IN_TURN,
    /** From several partitions, in no order. */
    MERGED,
    /** From an operator with state that took them merged. Its results build on each other, so they must keep their order. */
    SEQUENCED;

    Arrival orWorse(Arrival other) {
        return compareTo(other) < 0 ? other : this;
    }
}
