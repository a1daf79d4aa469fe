/**
 * The only place where a job's code runs. A {@code JobCall} keeps a call's writes, outputs and timers apart, and ends in an
 * {@code Outcome}; nothing takes effect until its caller accepts it.
 */
package dev.tidewater.engine.worker.call;
