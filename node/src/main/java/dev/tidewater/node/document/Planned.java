package dev.tidewater.node.document;

/**
 * The answer to a command that became a plan.
 *
 * @param missingWorkers how many of the wanted workers it lacks; the job grows when they come
 */
public record Planned(long plan, int movedRanges, long movedBytes, int missingWorkers) {}
