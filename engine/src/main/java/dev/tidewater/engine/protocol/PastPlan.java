package dev.tidewater.engine.protocol;

/**
 * A plan that is over.
 *
 * @param workers how many were active after it
 * @param bytes the state that changed worker
 * @param millis from the plan until its last range had landed, or until the next plan
 * @param overtaken whether the next plan came first, and took over what had not landed
 */
public record PastPlan(
        long number,
        String reason,
        long startedMillis,
        int workers,
        int ranges,
        long bytes,
        long millis,
        boolean overtaken) {}
