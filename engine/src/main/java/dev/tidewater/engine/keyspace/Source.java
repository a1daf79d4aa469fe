package dev.tidewater.engine.keyspace;

import dev.tidewater.engine.wire.Field;

/**
 * The records of one Kafka partition that a range reads in one order, with one offset.
 *
 * @param generation the {@link Growth} that brought their keys to this partition, counting from 1; or 0 for keys that are still at home
 * @param partition as Kafka numbers it
 */
public record Source(@Field(1) int generation, @Field(2) int partition) {
    /** The only source of a range whose input has never grown. */
    public static Source atHome(int home) {
        return new Source(0, home);
    }
}
