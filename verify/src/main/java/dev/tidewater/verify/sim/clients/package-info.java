/**
 * Those who use a job without meaning it harm: senders, readers, an {@code Operator} who rescales it, a {@code Saver} and an
 * {@code Upgrader}. Readers show every answer to a checker.
 */
package dev.tidewater.verify.sim.clients;
