package dev.tidewater.engine.worker.commit;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Stage;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.api.spi.SentRecord;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.join.JoinState;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Passes on what one range could not process. Each method returns false if the stage has nowhere to put it. */
public final class DeadLetterWriter {
    public static final String OVERSIZED = "it is larger than " + (Log.MAX_RECORD_BYTES >> 20) + " MiB";

    /** Ends the reason of a record that only its key's owner could tell to be bad. */
    public static final String RAISED_WATERMARK =
            " (its time has moved the watermark all the same, which may have made later events late)";

    private final Stage<?, ?> stage;
    private final Partition partition;
    private final CommitDraft draft;
    private final TermCounters counters;

    public DeadLetterWriter(Stage<?, ?> stage, Partition partition, CommitDraft draft, TermCounters counters) {
        this.stage = stage;
        this.partition = partition;
        this.draft = draft;
        this.counters = counters;
    }

    /** The usual cause is a producer built on librdkafka, whose default is not the Java client's. */
    public String misplaced() {
        return "its key belongs in another partition by " + stage.partitioner().name()
                + "; partitionedBy(...) must name the producer's partitioner";
    }

    public boolean add(Records records, int index, String reason) {
        return count(add(stage.deadLetterTopic(), records, index, reason));
    }

    /** A timer that failed becomes a record with its key. It has a value only if it stands for a record that was held back. */
    public boolean add(KeyedTimer failed, byte @Nullable [] value, long offset, String reason) {
        return count(add(
                stage.deadLetterTopic(),
                new DeadLetter(
                        partition.index(),
                        PreloadOffsets.shown(offset),
                        failed.key(),
                        value,
                        failed.timer() + ": " + reason)));
    }

    /** A record that was held, by a join or for its turn, becomes the same letter as if it had been rejected on its arrival. */
    public boolean add(byte[] key, JoinState.HeldEvent event, String reason) {
        return count(add(stage.deadLetterTopic(), asRead(key, event, reason)));
    }

    /** Names a held record by the place that its letter would have. */
    public String describe(byte[] key, JoinState.HeldEvent event) {
        DeadLetter letter = asSent(asRead(key, event, ""));
        return "the record that was sent to partition %d at offset %d".formatted(letter.partition(), letter.offset());
    }

    public boolean addLate(Records records, int index, long watermark) {
        boolean added = add(stage.lateTopic(), records, index, "late: the watermark was " + watermark);
        if (added) {
            counters.countLate(stage.name());
        }
        return added;
    }

    private boolean add(@Nullable String topic, Records records, int index, String reason) {
        int header = stage.isInternal() ? Envelope.headerBytes(records, index) : 0;
        byte[] key = copy(records.data(), records.keyStarts()[index], records.keyLengths()[index]);
        byte[] value =
                copy(records.data(), records.valueStarts()[index] + header, records.valueLengths()[index] - header);
        int source = PreloadOffsets.kafkaPartition(partition.index(), records.offsets()[index]);
        long offset = PreloadOffsets.kafkaOffset(records.offsets()[index]);
        long millis = header > 0 ? Envelope.timestampOf(records, index) : records.timestamps()[index];
        Records.Oversized whole = records.oversizedAt(index);
        return add(
                topic,
                whole == null
                        ? new DeadLetter(source, offset, key, value, reason)
                                .withOwnHeaders(
                                        OutputRecords.headersOf(records, index, OutputRecords.MAX_INPUT_HEADERS))
                                .withTimestamp(millis)
                        : new DeadLetter(
                                source,
                                offset,
                                key,
                                value,
                                reason,
                                Math.max(0, whole.keyBytes()),
                                Math.max(0, whole.valueBytes() - header),
                                Optional.empty(),
                                millis));
    }

    private DeadLetter asRead(byte[] key, JoinState.HeldEvent event, String reason) {
        return new DeadLetter(partition.index(), event.offset(), key, event.value(), reason)
                .withTimestamp(event.timestampMillis());
    }

    /** Every letter passes through here. */
    private boolean add(@Nullable String topic, DeadLetter asRead) {
        if (topic != null) {
            draft.addDeadLetter(topic, asSent(asRead));
        }
        return topic != null;
    }

    /** A re-keyed stage's letters are those that it would have written on its Kafka topic. A stranger's record has no original. */
    private DeadLetter asSent(DeadLetter asRead) {
        byte[] value = asRead.value();
        if (stage.keyLayout() != KeyLayout.REKEYED || value == null) {
            return asRead;
        }
        try {
            SentRecord sent = SentRecord.CODEC.decode(value, 0, value.length);
            return new DeadLetter(sent.partition(), sent.offset(), sent.key(), sent.value(), asRead.reason())
                    .withOwnHeaders(sent.headers())
                    .withTimestamp(sent.timestampMillis());
        } catch (BadRecordException _) {
            return asRead;
        }
    }

    private boolean count(boolean added) {
        counters.deadLetters += added ? 1 : 0;
        return added;
    }

    private static byte @Nullable [] copy(byte[] data, int start, int length) {
        return length < 0 ? null : Arrays.copyOfRange(data, start, start + length);
    }
}
