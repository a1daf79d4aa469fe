/**
 * Rewrites pieces of a savepoint for another number of partitions. Workers do that before their job exists, and so may its controller.
 *
 * <p>For example, a job is saved with 4 partitions and restored with 6. Most keys then belong to another partition, so their cells must
 * be sorted into new files. The controller cuts the savepoint into pieces, and a {@code PieceRewriter} does that for each piece that it
 * is given.
 */
package dev.tidewater.engine.repartition;
