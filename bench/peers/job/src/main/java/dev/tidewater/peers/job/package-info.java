/**
 * Lets a peer run the very code that Tidewater runs: the same parser, JSON writer, head record and arithmetic. A peer
 * gives {@link dev.tidewater.peers.job.MeteringJob} a record and the meter's {@link dev.tidewater.peers.job.Stored}
 * bytes, and then applies the {@link dev.tidewater.peers.job.Effects}. What differs in a comparison is the engine.
 */
package dev.tidewater.peers.job;
