/**
 * Operators' ways out for a blocked job. {@link dev.tidewater.engine.controller.remedies.Remedies} confirms, logs and answers;
 * a handler for each kind says whether it applies and what it gives up.
 */
package dev.tidewater.engine.controller.remedies;
