/**
 * What it takes to carry on a range somewhere else: an input offset, and where its state can be found.
 *
 * <p>For example, a {@code Checkpoint} says that a range has processed its input up to offset 900, and that its state is three runs with
 * one {@code Span} of the journal on top. Any worker that reads those four, and then the input from 900, gives the same results as the
 * last owner would have.
 */
package dev.tidewater.engine.storage.checkpoint;
