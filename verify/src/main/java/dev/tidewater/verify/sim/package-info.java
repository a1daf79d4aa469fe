/**
 * The deterministic simulator: the shipped workers and controllers on simulated ports, in one thread, with all chance
 * drawn from one seed. Start reading at {@code Simulation}.
 *
 * <ul>
 *   <li>The world: {@code Timeline}, {@code Weather}, and a {@code Sim} class for each port, as unkind as the port's
 *       contract allows. {@code Cluster} wires them to the engine.
 *   <li>The actors: {@code Workload} feeds the {@code Ledger} job, {@code Readers} query it, the {@code Operator}
 *       rescales it and the {@code Nemesis} attacks it, all as the seed's {@code Scenario} says.
 *   <li>The judges: the {@code Oracle} knows the right answers, and each promise has its {@code Checker}. {@code
 *       Coverage} proves that the rare paths ran.
 * </ul>
 */
package dev.tidewater.verify.sim;
