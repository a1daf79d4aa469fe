/**
 * {@code tidewater simulate --fleet}: hundreds of workers under the usual checkers, with their messages and requests counted.
 */
package dev.tidewater.verify.sim.fleet;
