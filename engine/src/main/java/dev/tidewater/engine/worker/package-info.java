/**
 * A worker: from an input record to its commit and its outputs.
 *
 * <p>An event comes from an {@code InputQueue} to its range's {@code Processor}, which has the {@code JobCall} run the
 * job's function and adds the effects to the {@code CommitDraft}. The {@code Committer} appends the draft to the journal
 * and hands it to the publisher. {@code HeldRange} is one epoch's life, and {@code WorkerTerm} holds them all.
 */
package dev.tidewater.engine.worker;
