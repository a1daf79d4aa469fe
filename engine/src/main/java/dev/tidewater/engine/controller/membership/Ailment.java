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
        NETWORK
    }
}
