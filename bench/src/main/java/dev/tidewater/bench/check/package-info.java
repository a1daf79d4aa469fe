/**
 * Holds what was sent against what came back, and times it. Nothing here talks to Kafka or reads a clock.
 *
 * <p>A sender notes each event in its meter's {@link dev.tidewater.bench.check.Account} before sending it. The oracle
 * runs on the receiving side, as far as each result claims to go, so no expected result is ever stored.
 */
package dev.tidewater.bench.check;
