package dev.tidewater.node.document;

/**
 * The answer to a remedy that is not refused.
 *
 * @param applied whether it is in the control log; if not, it was not confirmed and nothing has changed
 * @param consequence what it gives up
 */
public record RemedyResult(boolean applied, String consequence) {}
