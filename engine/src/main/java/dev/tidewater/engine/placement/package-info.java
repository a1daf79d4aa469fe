/**
 * Decides who is to own which range. Everything here is a pure function of its arguments.
 *
 * <p>{@code Weights} turns noisy measurements into a {@code Profile} of weight along the key hashes. On a {@code Layout},
 * {@code Shedding} takes the surplus from heavy workers and {@code Dealing} hands it to light ones. {@code Balancing}
 * decides whether and how often to do that, and {@link dev.tidewater.engine.placement.Planner} is the way in.
 */
package dev.tidewater.engine.placement;
