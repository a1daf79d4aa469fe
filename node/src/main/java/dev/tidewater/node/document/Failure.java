package dev.tidewater.node.document;

/** The body of every answer other than 200. */
public record Failure(String error) {}
