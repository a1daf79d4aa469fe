/** Rewrites pieces of a savepoint for another number of partitions. Workers do that before their job exists, and so may its controller. */
package dev.tidewater.engine.repartition;
