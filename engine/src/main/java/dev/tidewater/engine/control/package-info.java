/**
 * The controller: who is in the job, who owns what, and what is garbage. It is on neither the event path nor the commit
 * path.
 *
 * <p>A {@code Standby} follows the control log into a {@code ControlState} and claims the log when it goes quiet. The
 * {@code Leader} then makes decisions, which {@code Decisions} applies, logs, and only then lets take effect.
 */
package dev.tidewater.engine.control;
