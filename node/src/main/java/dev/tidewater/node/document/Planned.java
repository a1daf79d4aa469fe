package dev.tidewater.node.document;

/** The answer to a command that became a plan. */
public record Planned(long plan, int movedRanges, long movedBytes) {}
