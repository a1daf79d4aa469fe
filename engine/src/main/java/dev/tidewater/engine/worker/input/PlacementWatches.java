package dev.tidewater.engine.worker.input;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A term's {@link PlacementWatch} for each stage that it has had a range of. */
public final class PlacementWatches {
    private final Loop loop;
    private final Map<String, PlacementWatch> byStage = new TreeMap<>();

    PlacementWatches(Loop loop) {
        this.loop = loop;
    }

    PlacementWatch of(Stage<?, ?> stage, int partitions) {
        PlacementWatch watch =
                byStage.computeIfAbsent(stage.name(), _ -> new PlacementWatch(stage, partitions, loop.nanos()));
        watch.follow(partitions);
        return watch;
    }

    public void tick() {
        byStage.values().forEach(watch -> watch.tick(loop.nanos()));
    }

    public List<Problem> problems() {
        return byStage.values().stream()
                .flatMap(watch -> watch.problem().stream())
                .toList();
    }
}
