package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.sst.DeadBytes;
import dev.tidewater.engine.storage.sst.Purge;
import dev.tidewater.engine.storage.sst.SstView;
import dev.tidewater.engine.storage.sst.SstViews;
import java.time.Duration;
import java.util.List;

/** Says when one family of a lineage is worth purging. It samples the files, away from the loop, when they have changed enough. */
final class DeadBytesWatch {
    /** A deletion and what it hides are dropped after about this long, however small, unless the range keeps changing owners. */
    private static final Duration LONGEST_DELETION = Duration.ofDays(1);

    /** The same for a family of more than one file's size, where a daily purge would be most of all that is written. */
    private static final Duration LONGEST_DELETION_AT_SIZE = Duration.ofDays(14);

    /** It samples again when the family has grown by this part. */
    private static final int GROWTH_PART = 64;

    /** And after so many snapshot ages if it has changed at all, since a tiny deletion can hide a lot. */
    private static final int SNAPSHOT_AGES_BETWEEN_SAMPLES = 10;

    /** So small a part of a file is not worth a purge. */
    private static final int NEGLIGIBLE_PART = 512;

    private final Ports ports;
    private final Settings settings;
    private final LocalSstFiles localFiles;

    /** When there last were no deletions, or a purge began. */
    private long cleanNanos;

    private List<SstView> sampled = List.of();
    private long sampledNanos;
    private long leastBytesSince;
    private boolean isSampling;
    private boolean hasManyDead;

    DeadBytesWatch(Ports ports, Settings settings, LocalSstFiles localFiles) {
        this.ports = ports;
        this.settings = settings;
        this.localFiles = localFiles;
        this.cleanNanos = ports.loop().nanos();
    }

    void look(List<SstView> layers) {
        long now = ports.loop().nanos();
        boolean hasDeletions = layers.stream().anyMatch(layer -> layer.run().deletions() > 0);
        if (!hasDeletions) {
            cleanNanos = now;
        }
        long bytes = SstViews.bytes(layers);
        leastBytesSince = Math.min(leastBytesSince, bytes);
        // Ordinary merges soon drop what is overwritten in small files, but never reach what a deletion hides in a
        // large one.
        long leastDeadBytes = settings.sstFileBytes() / (hasDeletions ? NEGLIGIBLE_PART : 2);
        boolean isStale = bytes - leastBytesSince > bytes / GROWTH_PART
                || now - sampledNanos
                        > SNAPSHOT_AGES_BETWEEN_SAMPLES * settings.snapshotAge().toNanos();
        if (isStale && !isSampling && bytes > leastDeadBytes && !layers.equals(sampled)) {
            sample(layers, leastDeadBytes);
        }
    }

    boolean hasManyDead() {
        return hasManyDead;
    }

    boolean isOverdue(List<SstView> layers) {
        Duration longest =
                SstViews.bytes(layers) > settings.sstFileBytes() ? LONGEST_DELETION_AT_SIZE : LONGEST_DELETION;
        return ports.loop().nanos() - cleanNanos > longest.toNanos();
    }

    void onPurged() {
        hasManyDead = false;
        cleanNanos = ports.loop().nanos();
    }

    private void sample(List<SstView> layers, long leastDeadBytes) {
        isSampling = true;
        sampled = layers;
        sampledNanos = ports.loop().nanos();
        leastBytesSince = SstViews.bytes(layers);
        Runnable release = localFiles.holdAll(layers);
        ports.tasks().submit(Tasks.Kind.UPKEEP, () -> localFiles.files().deadBytesOf(layers), result -> {
            release.run();
            isSampling = false;
            switch (result) {
                case Result.Ok<DeadBytes>(DeadBytes dead) ->
                    hasManyDead = dead.share() >= Purge.MAX_DEAD_SHARE && dead.total() > leastDeadBytes;
                case Result.Failed<DeadBytes> _ -> sampled = List.of();
            }
        });
    }
}
