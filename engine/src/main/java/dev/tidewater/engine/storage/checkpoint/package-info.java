/** What it takes to carry on a range somewhere else: an input offset, and where its state can be found. */
package dev.tidewater.engine.storage.checkpoint;
