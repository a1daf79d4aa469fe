package dev.tidewater.engine.controller.membership;

/**
 * What is slow about one worker's machine, and not about its peers'.
 *
 * @param words follow "since", and hold no figure that keeps changing
 */
record Ailment(Part part, String words) {
    enum Part {
        PROCESSOR,
        DISK,
        NETWORK,
        /** It passes every probe and still falls behind, so it can hand its ranges over, and cannot show as a spare that it is well. */
        THROUGHPUT
    }
}
