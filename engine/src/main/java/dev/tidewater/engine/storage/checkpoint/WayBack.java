package dev.tidewater.engine.storage.checkpoint;

import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.sst.ColumnFamily;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.Packed;
import java.util.List;
import java.util.stream.Stream;

/**
 * How to rebuild a checkpoint's layers from runs that a leader has seen in its store. A worker cannot tell that store from an exact
 * replica, so its newer runs may have gone astray. Working sets are only copies, and have no part in it.
 *
 * @param replaced the seen layers, newest first, without those that are shared
 * @param sharedLayers how many of the checkpoint's oldest layers lie beneath them
 * @param spans oldest first: at least all the commits between the seen layers and the checkpoint's own spans
 * @param journalId the topic of those spans
 * @param version counts the changes of this epoch's layers
 * @param runsSettledBelow no later version adds a run with a lower number
 */
public record WayBack(
        @Field(1) @Packed(field = 334, as = PackedLayers.class)
        List<SstView> replaced,

        @Field(2) int sharedLayers,
        @Field(3) List<Span> spans,
        @Field(4) TopicId journalId,
        @Field(5) long version,
        @Field(6) long runsSettledBelow) {

    public static WayBack of(
            List<SstView> present,
            List<SstView> seen,
            List<Span> spans,
            TopicId journalId,
            long version,
            long runsSettledBelow) {
        List<SstView> state = stateOf(present).reversed();
        int shared = 0;
        while (shared < Math.min(state.size(), seen.size())
                && state.get(shared).equals(seen.reversed().get(shared))) {
            shared++;
        }
        List<SstView> replaced = PackedLayers.like(present, seen.subList(0, seen.size() - shared));
        return new WayBack(replaced, shared, List.copyOf(spans), journalId, version, runsSettledBelow);
    }

    /** The same layers without the working sets. */
    public static List<SstView> stateOf(List<SstView> layers) {
        return layers.stream()
                .filter(layer -> layer.run().family() != ColumnFamily.WORKING_SET)
                .toList();
    }

    /** @param present the layers of the checkpoint that has this */
    public List<SstView> seenLayers(List<SstView> present) {
        List<SstView> state = stateOf(present);
        return Stream.concat(replaced.stream(), state.stream().skip(state.size() - sharedLayers))
                .toList();
    }
}
