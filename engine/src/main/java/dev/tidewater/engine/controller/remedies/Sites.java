package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.tables.Preloads;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.JobTopology;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the ranges that a record or a timer may belong to, and how far they have come. */
final class Sites {
    private final ControlState state;
    private final HeartbeatTracker roster;

    Sites(ControlState state, HeartbeatTracker roster) {
        this.state = state;
        this.roster = roster;
    }

    /** Offsets in reports are those of commits that count, so no later owner can come to the record again. */
    boolean isPassed(CallSite site) {
        return tenuresAt(site)
                .allMatch(tenure -> roster.statusOf(tenure)
                        .filter(status -> status.offset() > site.offset())
                        .isPresent());
    }

    Stream<EpochState> tenuresPast(CallSite site) {
        return tenuresAt(site)
                .filter(tenure -> roster.statusOf(tenure).stream().anyMatch(status -> status.offset() > site.offset()));
    }

    Stream<EpochState> tenuresAt(CallSite site) {
        return partitionOf(site).stream()
                .boxed()
                .flatMap(partition ->
                        Stream.concat(state.currentIn(Range.whole(partition)), preloading(partition, site)));
    }

    /** A record in the older part of a grown table may be in the preload file of any other partition. */
    private Stream<EpochState> preloading(int partition, CallSite site) {
        JobTopology topology = state.layout();
        if (site.isTimer()
                || topology.preloadOf(partition)
                        .filter(preload -> site.offset() < preload.resumeOffset())
                        .isEmpty()) {
            return Stream.empty();
        }
        return Preloads.readersOf(topology.stageOf(partition), state, roster)
                .filter(tenure -> tenure.range().partition() != partition);
    }

    /** As the job numbers them. */
    OptionalInt partitionOf(CallSite site) {
        JobTopology layout = state.layout();
        int index = site.partition().index();
        return IntStream.range(0, layout.inputs().size())
                .filter(stage -> {
                    JobTopology.Input input = layout.inputs().get(stage);
                    return input.stage().equals(site.stage())
                            && input.topic().equals(site.partition().topic())
                            && index >= 0
                            && index < input.partitions();
                })
                .map(stage -> layout.partitionOf(stage, index))
                .findFirst();
    }
}
