package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.GrowthSighting;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/** Remembers the numbers of partitions that one term has seen a stage's input have, and whether it can have missed any. */
final class CountWatch {
    private final Loop loop;
    private final BooleanSupplier canFollow;
    private final Runnable onSighting;
    private final List<GrowthSighting> sightings = new ArrayList<>();
    private int latest;

    /** When the topic was last known to have no more than that. */
    private OptionalLong seenNanos = OptionalLong.empty();

    /** When its worker last came back from a pause. */
    private long wokeNanos = Long.MIN_VALUE;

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

    /**
     * Takes a broker's answer to a question that was asked at this time.
     *
     * @param blindNanos the longest time between two answers while all is well. A topic is taken to keep each number for longer
     */
    void onCount(int partitions, long askedNanos, long blindNanos) {
        if (partitions > latest) {
            boolean wasWatched = seenNanos.isPresent()
                    && seenNanos.getAsLong() >= wokeNanos
                    && loop.nanos() - seenNanos.getAsLong() < blindNanos;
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

    /** A running worker looks as soon as a record seems misplaced, and so sees even a brief number that a producer uses. A paused one cannot. */
    void onPause() {
        wokeNanos = loop.nanos();
    }

    /** Says that the job reads by this number from now on. */
    void onFollowed(int partitions) {
        sightings.removeIf(sighting -> sighting.partitions() <= partitions);
        latest = Math.max(latest, partitions);
    }
}
