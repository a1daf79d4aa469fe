/**
 * What every part of a run shares, as a {@code World}: one {@code Timeline} of steps, the {@code Dice}, the {@code Weather} of
 * mishaps and cut links, and the {@code Coverage} that shows which rare things happened. It knows nothing of the engine.
 */
package dev.tidewater.verify.sim.world;
