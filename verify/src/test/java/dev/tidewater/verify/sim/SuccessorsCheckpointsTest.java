package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Restatement;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A deposed leader gives out the same epochs as its successor, for other ranges, and workers send their heartbeats to both. Here the one
 * leader hears what a deposed one would: before each heartbeat comes a copy whose epochs have other ranges.
 */
class SuccessorsCheckpointsTest extends StagedCounts {
    private int copiedReleases;

    @Test
    void aLeaderTakesNoCheckpointThatNamesItsEpochWithAnotherRange() {
        cluster.tap((machine, ports) -> ports.withNetwork(new Copying(ports.network(), machine)));
        startAndCountTwo();
        cluster.ensureWorkers(2);
        pass(10);

        for (int size : List.of(2, 1)) {
            operator.client().command(new Command.Rescale(size), _ -> {});
            count(10);
            pass(60);
        }

        assertThat(copiedReleases).isPositive();
        assertThat(operator.status().orElseThrow().plan().finished()).isTrue();
        assertThat(problems()).isEmpty();
        assertRight(22);
    }

    private static Object withOtherRanges(Object part) {
        return switch (part) {
            case Checkpoint checkpoint -> checkpoint.withRange(narrowed(checkpoint.range()));
            case List<?> list ->
                list.stream().map(SuccessorsCheckpointsTest::withOtherRanges).toList();
            case Message.Heartbeat _, Report _, Restatement _ -> withOtherRangesInItsFields(part);
            default -> part;
        };
    }

    private static Range narrowed(Range range) {
        return new Range(
                range.partition(),
                new Slice(range.slice().from() + 1, range.slice().until() - 1));
    }

    private static Object withOtherRangesInItsFields(Object record) {
        RecordComponent[] fields = record.getClass().getRecordComponents();
        Class<?>[] types = Arrays.stream(fields).map(RecordComponent::getType).toArray(Class<?>[]::new);
        Object[] values = new Object[fields.length];
        try {
            for (int i = 0; i < fields.length; i++) {
                values[i] = withOtherRanges(fields[i].getAccessor().invoke(record));
            }
            return record.getClass().getConstructor(types).newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot copy a " + record.getClass(), e);
        }
    }

    private final class Copying implements Network {
        private final Network network;
        private final Machine machine;

        Copying(Network network, Machine machine) {
            this.machine = machine;
            this.network = network;
        }

        @Override
        public void send(Address peer, Lane lane, byte[] message) {
            if (Message.FORMAT.decode(message) instanceof Message.Heartbeat heartbeat) {
                copiedReleases += heartbeat.report().released().size();
                network.send(peer, lane, Message.FORMAT.encode((Message) withOtherRanges(heartbeat)));
                // The network could otherwise let it overtake the copy.
                machine.loop().runAfter(50 * Timeline.MILLIS, () -> network.send(peer, lane, message));
            } else {
                network.send(peer, lane, message);
            }
        }

        @Override
        public Address address() {
            return network.address();
        }

        @Override
        public void listen(Listener listener) {
            network.listen(listener);
        }

        @Override
        public void connect(Address peer) {
            network.connect(peer);
        }
    }
}
