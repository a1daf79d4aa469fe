package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.output.SequenceEnd;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.JobTopology;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** How far a term's producer got in each output partition, by its journal. Anything further comes from a commit that is lost. */
final class JournaledEnds {
    private final long producerId;
    private final Map<Partition, SequenceEnd> ends = new LinkedHashMap<>();

    JournaledEnds(long producerId, List<JobTopology.Topic> outputs) {
        this.producerId = producerId;
        for (JobTopology.Topic topic : outputs) {
            for (int index = 0; index < topic.partitions(); index++) {
                put(new Partition(topic.name(), index), 0, Position.BEGINNING);
            }
        }
    }

    /** Takes each commit that counted, from one that restates on. */
    void onCommit(JournalRecord.Commit commit) {
        if (commit.restatement().isPresent()) {
            ends.clear();
        }
        for (JournalRecord.OutputBatch batch : commit.outputs()) {
            if (ends.containsKey(batch.partition())) {
                put(batch.partition(), batch.endSequence(), batch.floor());
            }
        }
        for (JournalRecord.OutputEnds topic : commit.outputEnds()) {
            for (int index = 0; index < topic.sequences().size(); index++) {
                put(
                        new Partition(topic.topic(), index),
                        topic.sequences().get(index),
                        topic.floors().get(index));
            }
        }
    }

    Collection<SequenceEnd> all() {
        return Collections.unmodifiableCollection(ends.values());
    }

    private void put(Partition partition, long sequence, Position floor) {
        ends.put(partition, new SequenceEnd(partition, producerId, sequence, floor));
    }
}
