package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * P10: nothing is in flight between stages at a cut. A run restores only one of its savepoints, so this looks at them all.
 * When a stage is asked for its checkpoints its senders are paused, so those must be past every event that its topic has then.
 */
public final class InFlightChecker {
    private final Map<Partition, Long> lastEvents = new HashMap<>();

    /** The last events when each controller last asked for an epoch. Which of them logged the cut is not known. */
    private final Map<Epoch, Map<Machine, Map<Partition, Long>>> whenAsked = new HashMap<>();

    private @Nullable JobTopology layout;

    public InFlightChecker(Cluster cluster) {
        cluster.kafka().observe((partition, offset, entry) -> {
            // Marks have no key.
            if (Cluster.TOPICS.useOf(partition.topic()) == TopicUse.BETWEEN_STAGES && entry.key() != null) {
                lastEvents.put(partition, offset);
            }
        });
        cluster.overhearControllers((controller, message) -> {
            if (message instanceof Message.Call call && call.request() instanceof Request.Cut cut) {
                Map<Partition, Long> now = Map.copyOf(lastEvents);
                cut.ranges()
                        .forEach(reach -> whenAsked
                                .computeIfAbsent(reach.epoch(), _ -> new HashMap<>())
                                .put(controller, now));
            }
        });
    }

    /** Is shown every decision of the job. Returns what a cut has left out, if anything. */
    public Optional<String> objectionTo(ControlEvent event) {
        if (event instanceof ControlEvent.Created created) {
            layout = created.layout();
        }
        return event instanceof ControlEvent.SaveCut cut
                ? cut.parts().stream().flatMap(part -> leftOutOf(part).stream()).findFirst()
                : Optional.empty();
    }

    private Optional<String> leftOutOf(Checkpoint part) {
        Partition partition =
                Objects.requireNonNull(layout).locate(part.range().partition()).withoutId();
        long sent = whenAsked.getOrDefault(part.epoch(), Map.of()).values().stream()
                .mapToLong(last -> last.getOrDefault(partition, -1L))
                .min()
                .orElse(-1);
        return part.offset() > sent
                ? Optional.empty()
                : Optional.of(partition + " was cut at offset " + part.offset() + ", with " + sent + " in flight");
    }
}
