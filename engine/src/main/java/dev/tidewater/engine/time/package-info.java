/**
 * Watermarks and timers.
 *
 * <p>A range's watermark is part of its checkpoint, and a {@link dev.tidewater.engine.time.WatermarkRule} raises it as
 * records are read. Its timers are ordinary cells, kept in order of time under one made-up key for each
 * {@linkplain dev.tidewater.engine.keyspace.KeyGroups grain} of its slice. So they are committed, moved, split and recovered
 * by the code that does so for all state, and a new owner finds what is due in one round trip.
 *
 * <p>For example, an input allows 5 s of lateness, and a record of 12:00:08 is read. The watermark comes to 12:00:03, so a timer at
 * 12:00:02 fires, and a later record of 12:00:01 is late.
 */
package dev.tidewater.engine.time;
