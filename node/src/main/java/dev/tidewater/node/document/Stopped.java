package dev.tidewater.node.document;

/** What {@code down --json} prints. */
public record Stopped(int stoppedProcesses) {}
