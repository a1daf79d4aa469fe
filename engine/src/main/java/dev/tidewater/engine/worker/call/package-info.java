/**
 * The only place where a job's code runs. A {@code JobCall} keeps a call's writes, outputs and timers apart, and ends in an
 * {@code Outcome}; nothing takes effect until its caller accepts it.
 *
 * <p>For example, a function sets a count, emits a result and then throws. The write and the result are still only in its
 * {@code JobCall}, so both are dropped, and the key is as it was.
 */
package dev.tidewater.engine.worker.call;
