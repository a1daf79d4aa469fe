package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.journal.output.SequenceEnd;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.PartitionSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** How far a term's producer got in each output partition, by its journal. Anything further comes from a commit that is lost. */
final class JournaledEnds {
    private final long producerId;
    private final List<JobTopology.Topic> outputs;
    private final Map<Partition, SequenceEnd> sinceRestated = new LinkedHashMap<>();
    private Optional<List<JournalRecord.OutputEnds>> restated = Optional.empty();

    JournaledEnds(long producerId, List<JobTopology.Topic> outputs) {
        this.producerId = producerId;
        this.outputs = outputs;
    }

    /** Takes each commit that counted, from one that restates on. */
    void onCommit(JournalRecord.Commit commit) {
        if (commit.restatement().isPresent()) {
            restated = Optional.of(commit.outputEnds());
            sinceRestated.clear();
        } else {
            commit.outputs()
                    .forEach(batch -> sinceRestated.put(
                            batch.partition(),
                            new SequenceEnd(batch.partition(), producerId, batch.endSequence(), batch.floor())));
        }
    }

    /** Those that it has an end for. */
    PartitionSet partitions() {
        return topics().stream()
                .map(topic -> PartitionSet.ofWhole(topic.topic(), topic.partitions()))
                .reduce(PartitionSet.NONE, PartitionSet::union);
    }

    List<SequenceEnd> within(PartitionSet scope) {
        List<SequenceEnd> ends = new ArrayList<>();
        for (JournalRecord.OutputEnds topic : topics()) {
            topic.visit(scope.indexesIn(topic.topic()), (index, sequence, floor) -> {
                Partition partition = new Partition(topic.topic(), index);
                ends.add(
                        sinceRestated.getOrDefault(partition, new SequenceEnd(partition, producerId, sequence, floor)));
            });
        }
        return ends;
    }

    private List<JournalRecord.OutputEnds> topics() {
        return restated.orElseGet(() -> outputs.stream()
                .map(topic -> JournalRecord.OutputEnds.packed(
                        topic.name(), topic.partitions(), _ -> 0, _ -> Position.BEGINNING))
                .toList());
    }
}
