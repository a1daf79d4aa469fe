/**
 * Decides who is to own which range. Everything here is a pure function of its arguments.
 *
 * <p>{@link dev.tidewater.engine.controller.placement.Planner} is the way in. {@code Weights} turns measurements into a {@code Profile} of
 * weight along the key hashes; nothing else knows what a weight stands for. {@code PlanSearch} makes attempts until one keeps all
 * limits: with a narrow {@code LoadBounds} of weights for the workers, with a wide one, and after {@code Defragmenter} fragments.
 *
 * <p>An attempt is {@code Balancing}. On a {@code DraftAssignment}, {@code LoadShedder} takes from heavy workers, {@code RangeAssigner} hands that to
 * light ones with few cuts, and {@code Levelling} shifts those cuts to even them out. A failover is dealing alone.
 */
package dev.tidewater.engine.controller.placement;
