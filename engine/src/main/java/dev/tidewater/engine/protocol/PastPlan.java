package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Field;

/**
 * A plan that is over.
 *
 * @param workers how many were active after it
 * @param bytes the state that changed worker
 * @param millis from the plan until its last range had landed, or until the next plan
 * @param overtaken whether the next plan came first, and took over what had not landed
 */
public record PastPlan(
        @Field(1) long number,
        @Field(2) String reason,
        @Field(3) long startedMillis,
        @Field(4) int workers,
        @Field(5) int ranges,
        @Field(6) long bytes,
        @Field(7) long millis,
        @Field(8) boolean overtaken) {}
