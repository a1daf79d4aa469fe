/**
 * {@code Cluster} starts the shipped workers and controllers on {@code Machine}s, in the numbers and with the settings of the
 * {@code Scenario} that a seed has drawn. That also says which {@code Order}s and {@code Fault}s the run may have.
 */
package dev.tidewater.verify.sim.cluster;
