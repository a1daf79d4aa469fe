package dev.tidewater.node.document;

/**
 * The answer to a command that became a plan.
 *
 * @param missingWorkers how many of the wanted workers have not joined; the job grows when they do
 */
public record Planned(long plan, int movedRanges, long movedBytes, int missingWorkers) {}
