package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.wire.Field;

/**
 * What the controller grants a worker for one term.
 *
 * @param nonce drawn by the worker when it asked to join
 * @param journal a partition that no other open term writes
 * @param startOffset the journal's end when the term began
 */
public record Admission(
        @Field(1) Term term,
        @Field(2) long nonce,
        @Field(3) WorkerInfo info,
        @Field(4) int journal,
        @Field(5) long startOffset,
        @Field(6) long producerId,
        @Field(7) TopicId journalId) {}
