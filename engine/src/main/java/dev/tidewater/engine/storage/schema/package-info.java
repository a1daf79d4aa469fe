/**
 * What a job's code says about its state, as data. The control log keeps it for all code that has ever worked for the job,
 * so that a change which could not read what is there is refused before it is given a range.
 *
 * <p>For example, a job keeps {@code count} as a long, and an upgrade declares it as text. The new worker sends its {@code JobSchema}
 * when it asks to join. {@code Compatibility} finds the difference, and the worker is refused with the name of that state.
 */
package dev.tidewater.engine.storage.schema;
