package dev.tidewater.node.document;

/**
 * The answer to a mend that is committed.
 *
 * @param repeated whether an earlier copy of the request had made it
 */
public record Mended(String id, boolean repeated) {}
