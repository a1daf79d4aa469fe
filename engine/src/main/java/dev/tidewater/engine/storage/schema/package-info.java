/**
 * What a job's code says about its state, as data. The control log keeps it for all code that has ever worked for the job,
 * so that a change which could not read what is there is refused before it is given a range.
 */
package dev.tidewater.engine.storage.schema;
