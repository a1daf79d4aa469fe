/**
 * The check of twins: the same log must give the same answer. A seed draws a {@code Recipe} of operators and a {@code Script} of
 * records. One {@code Twin} runs them undisturbed, and a {@code Disturber} puts another through a chain of disturbances. Both must give
 * what the recipe's steps compute in a batch.
 */
package dev.tidewater.verify.sim.twins;
