package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.WayBack;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What one listing says of the roots that have a {@link WayBack}. Each is judged alone, so that one lost run holds up no other range. */
record Sightings(Map<Epoch, Checkpoint> seen, Set<Epoch> strayed) {

    static Sightings of(List<Checkpoint> roots, Predicate<SstFile> isListed) {
        Sightings sightings = new Sightings(new HashMap<>(), new HashSet<>());
        for (Checkpoint root : roots) {
            if (root.wayBack().isEmpty()) {
                continue;
            }
            Set<SstFile> earlier =
                    root.goneBack().layers().stream().map(SstView::run).collect(Collectors.toSet());
            boolean hasNewer = WayBack.stateOf(root.layers()).stream()
                    .map(SstView::run)
                    .allMatch(run -> earlier.contains(run) || isListed.test(run));
            if (hasNewer) {
                sightings.seen.put(root.epoch(), root);
            } else if (earlier.stream().allMatch(isListed)) {
                sightings.strayed.add(root.epoch());
            }
        }
        return sightings;
    }

    /** It proves nothing to find a run there. */
    Sightings inAStoreThatMayBeACopy() {
        return new Sightings(Map.of(), strayed);
    }

    List<Checkpoint> seenOf(List<Epoch> epochs) {
        return epochs.stream().filter(seen::containsKey).map(seen::get).toList();
    }

    List<Epoch> strayedOf(List<Epoch> epochs) {
        return epochs.stream().filter(strayed::contains).toList();
    }
}
