package dev.tidewater.node.document;

import java.util.List;

/**
 * What {@code tidewater check} has found.
 *
 * @param objections each keeps the job from running, or from being safe
 * @param notes what the job would do, or do without
 */
public record CheckResult(List<String> objections, List<String> notes) {}
