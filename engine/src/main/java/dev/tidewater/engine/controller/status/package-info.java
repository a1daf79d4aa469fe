/**
 * What the leader tells operators and readers. Nothing here bears on who owns a range.
 *
 * <p>The {@code StatusBuilder} puts a status together when asked. {@code PlanProgress} follows each plan until it has landed, and
 * {@code Trends} keeps the job's recent rates and latencies.
 *
 * <p>For example, a range's worker reports in its heartbeat that the range is blocked. The next status has that problem, with the command
 * that would mend it.
 */
package dev.tidewater.engine.controller.status;
