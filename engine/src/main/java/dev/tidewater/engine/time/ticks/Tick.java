package dev.tidewater.engine.time.ticks;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.wire.Derived;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.MalformedException;
import dev.tidewater.engine.wire.WireFormat;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * One record of a job's topic of ticks. It states only facts about Kafka's logs, by topic id and leader epoch. So it stays true whichever
 * controller wrote it and however late, and it needs no fence. The times are those of the {@link dev.tidewater.engine.time.ProgressClock}.
 *
 * @param instance the job's. An earlier job of the same name had another clock
 * @param askedMillis nothing was asked before this time
 * @param answeredMillis nothing was answered after this time
 * @param inputs the ends of the keyed inputs
 * @param cut the ends of the broadcast tables, which were asked for only when those of the inputs had been found
 * @param clockAheadMillis by how much that clock was ahead of the brokers' time of day. Where that has changed since, the clock may have leapt
 * @param troubleMillis when its controller last found that Kafka did not answer for some input; or 0
 * @param writer is drawn by chance for each life of a writer, and is 0 if it is not known
 * @param number rises from each of that writer's ticks to the next, which it begins only when the last is complete
 * @param waitedMillis for how long of that its writer was awake, and waiting for Kafka's answers
 * @param appendedMillis its timestamp in Kafka, once it has been read from there
 */
public record Tick(
        @Field(1) String instance,
        @Field(2) long askedMillis,
        @Field(3) long answeredMillis,
        @Field(4) List<TopicEnds> inputs,
        @Field(5) TableCut cut,
        @Field(value = 6, optional = true) long clockAheadMillis,
        @Field(value = 7, optional = true) long troubleMillis,
        @Field(value = 1080, optional = true) long writer,
        @Field(value = 1081, optional = true) long number,
        @Field(value = 1420, optional = true) long waitedMillis,
        @Derived long appendedMillis) {

    public static final WireFormat<Tick> FORMAT = new WireFormat<>(Tick.class, 1);

    /** Between two ticks of one controller. */
    public static final Duration INTERVAL = Duration.ofMillis(100);

    public Tick(
            String instance,
            long askedMillis,
            long answeredMillis,
            List<TopicEnds> inputs,
            TableCut cut,
            long clockAheadMillis,
            long troubleMillis,
            long writer,
            long number,
            long waitedMillis) {
        this(
                instance,
                askedMillis,
                answeredMillis,
                inputs,
                cut,
                clockAheadMillis,
                troubleMillis,
                writer,
                number,
                waitedMillis,
                0);
    }

    /** Empty for a record that a stranger or a later release has written. */
    public static Optional<Tick> at(Records records, int index) {
        try {
            return FORMAT.decodeIfOurs(records.data(), records.valueStarts()[index], records.valueLengths()[index])
                    .map(tick -> tick.appendedAt(records.timestamps()[index]));
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    private Tick appendedAt(long millis) {
        return new Tick(
                instance,
                askedMillis,
                answeredMillis,
                inputs,
                cut,
                clockAheadMillis,
                troubleMillis,
                writer,
                number,
                waitedMillis,
                millis);
    }

    /** Whether Kafka had a record by {@link #answeredMillis}, and before the cut was asked for. */
    public boolean has(Partition partition, long offset, int leaderEpoch) {
        return inputs.stream().anyMatch(ends -> ends.has(partition, offset, leaderEpoch));
    }

    /** Whether Kafka had not acknowledged a record by {@link #askedMillis}. A tick may also say neither. */
    public boolean lacks(Partition partition, long offset, int leaderEpoch) {
        return inputs.stream().anyMatch(ends -> ends.lacks(partition, offset, leaderEpoch));
    }

    /** Only for a partition of which it {@link #has} some record. */
    public long endOf(Partition partition) {
        return inputs.stream()
                .filter(ends -> ends.topic().equals(partition.topic()))
                .findFirst()
                .orElseThrow()
                .offsets()
                .get(partition.index());
    }

    /** Whether nothing was asked for it until all of another had been answered. No clock has a part in that. */
    public boolean follows(Tick other) {
        return writer != 0 && writer == other.writer && number > other.number;
    }

    public boolean hasSameEnds(Tick other) {
        return instance.equals(other.instance) && inputs.equals(other.inputs) && cut.equals(other.cut);
    }
}
