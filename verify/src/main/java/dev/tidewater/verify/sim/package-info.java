/**
 * The deterministic simulator: the shipped workers and controllers on simulated ports, in one thread, with all chance
 * drawn from one seed. Start reading at {@code LedgerSimulation}, which tells the story of one seed. Each {@code SimulatedJob}
 * has such a {@code Simulation}, and a {@code Campaign} runs many seeds of one.
 *
 * <p>The packages import downwards only:
 *
 * <pre>
 * sim, fleet   the story of a run
 * clients      send, read and give orders       faults   decide what breaks, and break it
 * check        one checker a promise
 * cluster      the engine's nodes on machines, and what a seed draws
 * ports        Kafka, network, disks, store     jobs     what runs, and its right answers
 * world        time, chance and coverage
 * </pre>
 */
package dev.tidewater.verify.sim;
