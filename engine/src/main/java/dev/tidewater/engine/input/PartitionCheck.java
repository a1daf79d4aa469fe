package dev.tidewater.engine.input;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.protocol.Layout;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Tells a record in the wrong partition from one that is right for a topic that has grown. Rejecting the second kind
 * would throw away half of a job's input, so the partitions are counted afresh after a suspect record has been read.
 */
public final class PartitionCheck {
    private final Ports ports;
    private final String topic;
    private final int partitions;
    private final LongSupplier latestSerial;
    private final Runnable onAnswer;
    private final Backoff backoff;
    private long confirmedSerial;
    private boolean asking;
    private int found;

    PartitionCheck(Ports ports, String topic, int partitions, LongSupplier latestSerial, Runnable onAnswer) {
        this.ports = ports;
        this.topic = topic;
        this.partitions = partitions;
        this.latestSerial = latestSerial;
        this.onAnswer = onAnswer;
        this.backoff = new Backoff(ports.loop());
        this.found = partitions;
    }

    /** Whether the topic was unchanged after this batch was read. If that is not known, it sets about finding out. */
    public boolean isUnchangedAfter(InputBatch batch) {
        if (batch.serial() <= confirmedSerial) {
            return true;
        }
        if (!asking && found == partitions) {
            asking = true;
            long serial = latestSerial.getAsLong();
            backoff.<Integer>persist(then -> ports.log().countPartitions(topic, then), count -> {
                asking = false;
                if (count > partitions) {
                    ports.witness().saw(Rare.INPUT_GAINED_PARTITIONS);
                    found = count;
                } else {
                    confirmedSerial = serial;
                }
                onAnswer.run();
            });
        }
        return false;
    }

    public Optional<String> problem() {
        return found == partitions ? backoff.problem() : Optional.of(Layout.repartitioned(topic, partitions, found));
    }
}
