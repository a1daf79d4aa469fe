package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Records;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The leader epoch of the last batch that each recent read returned. The read that follows on names it, and the broker
 * then says if its log no longer has that batch, as after an unclean election.
 */
final class ReadEpochs {
    /** Ranges that share a partition may read it at several offsets. */
    private static final int MAX_OFFSETS_PER_PARTITION = 16;

    private final Map<Partition, SequencedMap<Long, Integer>> byPartition = new HashMap<>();

    Optional<Integer> before(Leader leader, long offset) {
        return Optional.ofNullable(of(leader).get(offset));
    }

    void remember(Leader leader, Records records) {
        if (records.leaderEpoch() != Records.NO_EPOCH) {
            SequencedMap<Long, Integer> epochs = of(leader);
            epochs.put(records.nextOffset(), records.leaderEpoch());
            if (epochs.size() > MAX_OFFSETS_PER_PARTITION) {
                epochs.pollFirstEntry();
            }
        }
    }

    /** Once a loss has been reported, the job decides where to go on. */
    void forget(Leader leader) {
        of(leader).clear();
    }

    private SequencedMap<Long, Integer> of(Leader leader) {
        return byPartition.computeIfAbsent(leader.partitionWithId(), _ -> new LinkedHashMap<>());
    }
}
