package dev.tidewater.engine.run;

/**
 * An immutable sorted file of cells.
 *
 * @param name the same on every disk and in the store, and unique to its writer
 * @param size the file's length
 * @param rootSize the length of the index's root, which ends the file
 */
public record Run(String name, long size, int rootSize) {}
