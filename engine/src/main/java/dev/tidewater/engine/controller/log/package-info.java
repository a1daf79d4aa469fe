/**
 * The control log, and the state that it replicates. Nothing else of a leader outlives it.
 *
 * <p>Each {@code ControlRecord} holds {@code ControlEvent}s, and replaying them gives the {@code ControlState}: the open terms
 * ({@code Member}) and the epochs that are still needed ({@code EpochState}). A {@code Standby} follows the log and claims it when it
 * goes quiet. The leader then changes the state only through {@code ControlLogWriter}, which applies an event, logs it, and only then
 * lets it take effect.
 *
 * <p>For example, a leader logs a plan and dies before any worker has heard of it. The standby has replayed the same record, so it claims
 * the log and sends the same assignments. Had the record landed behind that claim, it would not have counted, and nobody would have been
 * told of it.
 */
package dev.tidewater.engine.controller.log;
