/**
 * Operators' ways out for a blocked job. {@link dev.tidewater.engine.controller.remedies.Remedies} confirms, logs and answers;
 * a handler for each kind says whether it applies and what it gives up.
 *
 * <p>For example, a function throws on one record, and its range blocks. {@code tidewater skip-record} first only says what would be
 * given up. With {@code --yes} the remedy is logged, and reaches whichever worker has the range.
 */
package dev.tidewater.engine.controller.remedies;
