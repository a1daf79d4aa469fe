package dev.tidewater.engine.protocol;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.wire.Field;
import java.util.HexFormat;

/**
 * The record or the timer that the job's code is called for.
 *
 * @param partition as Kafka knows it
 * @param offset of the record; -1 for a timer
 * @param timer a hash of the timer's time, key and tag, so that no key gets into a log; empty for a record
 */
public record CallSite(
        @Field(1) String stage,
        @Field(2) Partition partition,
        @Field(3) long offset,
        @Field(4) String timer) {
    public static CallSite ofRecord(String stage, Partition partition, long offset) {
        return new CallSite(stage, partition, offset, "");
    }

    public static CallSite ofTimer(String stage, Partition partition, byte[] name) {
        return new CallSite(
                stage,
                partition,
                -1,
                HexFormat.of().toHexDigits(Hashing.xxh3_64().hashBytesToLong(name)));
    }

    public boolean isTimer() {
        return !timer.isEmpty();
    }

    /** The command that skips it, short of the options that name the job. */
    public String skipCommand() {
        return "tidewater skip-record " + options();
    }

    /** The same for the command that runs it again after it has hung. */
    public String retryCommand() {
        return "tidewater retry-record " + options();
    }

    private String options() {
        return "--stage %s --topic %s --partition %s %s"
                .formatted(
                        stage.matches("[\\w.-]+") ? stage : "'" + stage + "'",
                        partition.topic(),
                        partition.index(),
                        isTimer() ? "--timer " + timer : "--offset " + offset);
    }

    @Override
    public String toString() {
        return (isTimer() ? "timer " + timer : "the record at offset " + offset) + " of " + partition + " in stage "
                + stage;
    }
}
