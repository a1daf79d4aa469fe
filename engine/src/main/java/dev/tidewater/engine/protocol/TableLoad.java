package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.storage.checkpoint.PendingTombstones;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.wire.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How a job began to read a table from its start.
 *
 * @param startedMillis whatever lies beyond the table's backlog ends was appended after this time
 * @param preloads one for each partition if the topic had grown, until no range can need them any more; otherwise none
 */
public record TableLoad(
        @Field(1) long startedMillis, @Field(2) List<Preload> preloads) {
    /**
     * What takes the place of the older part of one partition.
     *
     * @param file has the records of the partition's keys from the older parts of all partitions. It is absent if there are none
     * @param resumeOffset where the ranges go on in Kafka
     * @param pendingTombstones those in Kafka that delete rows of the file
     */
    public record Preload(
            @Field(1) Optional<SstFile> file,
            @Field(2) long resumeOffset,
            @Field(110) Optional<PendingTombstones> pendingTombstones) {
        public long startOffset() {
            return file.isPresent() ? PreloadOffsets.FIRST : resumeOffset;
        }
    }

    public TableLoad withoutPreloads() {
        return new TableLoad(startedMillis, List.of());
    }

    /** After a lost tail, or in another topic, a range that comes to the end of its file must not pass over new records. */
    public TableLoad after(List<InputState.Reset> resets) {
        List<Preload> changed = new ArrayList<>(preloads);
        for (InputState.Reset reset : preloads.isEmpty() ? List.<InputState.Reset>of() : resets) {
            Preload before = changed.get(reset.partition());
            changed.set(
                    reset.partition(),
                    new Preload(before.file(), reset.apply(before.resumeOffset()), before.pendingTombstones()));
        }
        return new TableLoad(startedMillis, List.copyOf(changed));
    }
}
