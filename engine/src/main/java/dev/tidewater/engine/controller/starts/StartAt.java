package dev.tidewater.engine.controller.starts;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Where an input that the job has never read is to start. */
public sealed interface StartAt {
    /** At the oldest record that each partition still has. */
    record Earliest() implements StartAt {}

    /** After the records that are there now. */
    record Latest() implements StartAt {}

    /** Where the stage stops that has been reading the topic, and that a change of the graph drops. */
    record Resume() implements StartAt {}

    /** At each partition's first record with this Kafka timestamp or a later one. */
    record Time(long millis) implements StartAt {}

    /**
     * At offsets from a file or a consumer group. They are looked up only if they are needed, since the option may outlive its source.
     *
     * @param source names that in a message
     * @param lookUp is given the topic, and may block
     * @param isOfGroup whether they are a consumer group's, and so may move on after they have been looked up
     */
    record Offsets(String source, LookUp lookUp, boolean isOfGroup) implements StartAt {
        /** From a file. */
        public Offsets(String source, LookUp lookUp) {
            this(source, lookUp, false);
        }
    }

    /** Finds the offsets of one topic. */
    interface LookUp {
        /** @throws IOException with what is wrong with the source, and what to do */
        List<Offset> offsetsOf(String topic) throws IOException;
    }

    /**
     * The next offset to read in a partition.
     *
     * @param saved the offset of a savepoint that it stands for in a mirror, if that is known
     */
    record Offset(int partition, long offset, Optional<Long> saved) {}
}
