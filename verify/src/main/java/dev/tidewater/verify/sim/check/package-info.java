/**
 * A checker for each promise in docs/guarantees.md, which throws a {@code Violation} as soon as it is broken. They see what
 * Kafka has replicated, what the store and the disks hold and what clients are told, and never a node's memory.
 */
package dev.tidewater.verify.sim.check;
