/**
 * What the leader tells operators and readers. Nothing here bears on who owns a range.
 *
 * <p>The {@code StatusBuilder} puts a status together when asked. {@code PlanProgress} follows each plan until it has landed, and
 * {@code Trends} keeps the job's recent rates and latencies.
 */
package dev.tidewater.engine.controller.status;
