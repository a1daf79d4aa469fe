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
    private final List<JobTopology.Topic> outputs;
    private final Map<Partition, SequenceEnd> ends = new LinkedHashMap<>();
    private boolean isRestated;

    JournaledEnds(long producerId, List<JobTopology.Topic> outputs) {
        this.producerId = producerId;
        this.outputs = outputs;
    }

    /** Takes each commit that counted, from one that restates on. */
    void onCommit(JournalRecord.Commit commit) {
        if (commit.restatement().isPresent()) {
            isRestated = true;
            ends.clear();
        }
        for (JournalRecord.OutputBatch batch : commit.outputs()) {
            if (!isRestated || ends.containsKey(batch.partition())) {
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
        if (!isRestated) {
            for (JobTopology.Topic topic : outputs) {
                for (int index = 0; index < topic.partitions(); index++) {
                    Partition partition = new Partition(topic.name(), index);
                    ends.putIfAbsent(partition, new SequenceEnd(partition, producerId, 0, Position.BEGINNING));
                }
            }
        }
        return Collections.unmodifiableCollection(ends.values());
    }

    private void put(Partition partition, long sequence, Position floor) {
        ends.put(partition, new SequenceEnd(partition, producerId, sequence, floor));
    }
}
