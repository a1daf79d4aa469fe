/**
 * A worker: one process, living one term after another.
 *
 * <p>{@code Worker} joins the job ({@code JoinRequester}, {@code StateCompatibilityProbe}) and leaves it ({@code GracefulShutdown}). {@code WorkerTerm} holds a
 * term's ranges, gives each its turn on the loop, and hands requests to those that serve them: {@code QueryHandler}, {@code ScanHandler}, {@code SavepointHandler}, {@code PartCopies}, {@code ConnectionWarmupHandler}.
 *
 * <p>An event's way leads through the packages below, which import in this order: {@code task} takes it from its
 * queue, {@code commit} makes its effects durable, and {@code call} runs the job's code. {@code metrics} watches them.
 */
package dev.tidewater.engine.worker;
