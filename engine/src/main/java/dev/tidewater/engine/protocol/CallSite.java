package dev.tidewater.engine.protocol;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.tidewater.engine.keyspace.PreloadOffsets;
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
    private static final String VIEW = "view-";

    /** A record from a preload file is named by where Kafka has it. */
    public static CallSite ofRecord(String stage, Partition partition, long offset) {
        Partition inKafka = new Partition(
                partition.topic(), PreloadOffsets.kafkaPartition(partition.index(), offset), partition.topicId());
        return new CallSite(stage, inKafka, PreloadOffsets.kafkaOffset(offset), "");
    }

    public static CallSite ofTimer(String stage, Partition partition, byte[] name) {
        return new CallSite(stage, partition, -1, nameOfTimer(hashOf(name)));
    }

    /** A read of one key's view. It is named and retried as a timer is, since it has no offset either. */
    public static CallSite ofView(String stage, Partition partition, byte[] key) {
        return new CallSite(stage, partition, -1, nameOfView(hashOf(key)));
    }

    public static long hashOf(byte[] name) {
        return Hashing.xxh3_64().hashBytesToLong(name);
    }

    public static String nameOfTimer(long hash) {
        return HexFormat.of().toHexDigits(hash);
    }

    public static String nameOfView(long hash) {
        return VIEW + nameOfTimer(hash);
    }

    public boolean isView() {
        return timer.startsWith(VIEW);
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

    /** The same for the command that lets its time move the watermark. */
    public String believeCommand() {
        return "tidewater believe-time " + options();
    }

    /** A stage's name as a shell needs it. */
    public static String quoted(String stage) {
        return stage.matches("[\\w.-]+") ? stage : "'" + stage + "'";
    }

    private String options() {
        return "--stage %s --topic %s --partition %s %s"
                .formatted(
                        quoted(stage),
                        partition.topic(),
                        partition.index(),
                        isTimer() ? "--timer " + timer : "--offset " + offset);
    }

    @Override
    public String toString() {
        if (isView()) {
            return "the view of a key (" + timer + ") of " + partition + " in stage " + stage;
        }
        return (isTimer() ? "timer " + timer : "the record at offset " + offset) + " of " + partition + " in stage "
                + stage;
    }
}
