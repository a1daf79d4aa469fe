/** The input topic: each range reads at its own offset, and ranges that are near each other share their reads. */
package dev.tidewater.engine.worker.input;
