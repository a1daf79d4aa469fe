package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.GrowthSighting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/** Remembers the numbers of partitions that one term has seen a stage's input have, and whether it can have missed any. */
final class CountWatch {
    /** A topic is taken to keep each of its numbers for longer than this. */
    private static final long UNNOTICED_NANOS = Duration.ofSeconds(5).toNanos();

    private final Loop loop;
    private final BooleanSupplier canFollow;
    private final Runnable onSighting;
    private final List<GrowthSighting> sightings = new ArrayList<>();
    private int latest;

    /** When the topic was last known to have no more than that. */
    private OptionalLong seenNanos = OptionalLong.empty();

    /** @param canFollow whether the stage goes on after a growth. If not, nobody needs to hear of the numbers */
    CountWatch(Loop loop, int partitions, BooleanSupplier canFollow, Runnable onSighting) {
        this.loop = loop;
        this.latest = partitions;
        this.canFollow = canFollow;
        this.onSighting = onSighting;
    }

    boolean canFollow() {
        return canFollow.getAsBoolean();
    }

    int latest() {
        return latest;
    }

    /** Those that the job does not read by yet. */
    List<GrowthSighting> sightings() {
        return sightings.isEmpty() || !canFollow() ? List.of() : List.copyOf(sightings);
    }

    /** Takes a broker's answer to a question that was asked at this time. */
    void onCount(int partitions, long askedNanos) {
        if (partitions > latest) {
            boolean wasWatched = seenNanos.isPresent() && loop.nanos() - seenNanos.getAsLong() < UNNOTICED_NANOS;
            sightings.add(new GrowthSighting(partitions, wasWatched));
            latest = partitions;
            if (canFollow()) {
                onSighting.run();
            }
        }
        if (partitions == latest) {
            seenNanos = OptionalLong.of(askedNanos);
        }
    }

    /** Says that the job reads by this number from now on. */
    void onFollowed(int partitions) {
        sightings.removeIf(sighting -> sighting.partitions() <= partitions);
        latest = Math.max(latest, partitions);
    }
}
