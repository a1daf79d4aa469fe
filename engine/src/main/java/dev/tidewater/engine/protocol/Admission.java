package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Term;

/**
 * What the controller grants a worker for one term.
 *
 * @param nonce drawn by the worker when it asked to join
 * @param journal a partition that no other open term writes
 * @param startOffset the journal's end when the term began
 */
public record Admission(Term term, long nonce, WorkerInfo info, int journal, long startOffset, long producerId) {}
