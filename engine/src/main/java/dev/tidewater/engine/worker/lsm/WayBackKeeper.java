package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.checkpoint.WayBack;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one lineage's {@link WayBack}, from the first change of its layers until a leader has seen the last. */
final class WayBackKeeper {
    /** So many spans are kept apart however small they are, so that each can be let go of as soon as its runs are seen. */
    private static final int SEPARATE_SPANS = 4;

    /** Every restatement has them all, so at this many of its own they are joined in pairs. */
    private static final int MAX_SPANS = 256;

    private final LocalSstFiles localFiles;
    private final TopicId journalId;
    private final List<Span> spans = new ArrayList<>();
    private @Nullable List<SstView> seen;
    private long lastSpanBytes;
    private int halvings;
    private long version;
    private long seenVersion = -1;
    private long settledBelow;

    /** News of a version comes late, when merges may have replaced its runs. So none from this number on may be collected. */
    private long sparedFrom;

    private boolean frozen;

    WayBackKeeper(Checkpoint start, LocalSstFiles localFiles, TopicId journalId) {
        this.localFiles = localFiles;
        this.journalId = journalId;
        start.wayBack().filter(way -> way.journalId().equals(journalId)).ifPresent(way -> {
            begin(way.seenLayers(start.layers()));
            spans.addAll(way.spans());
        });
    }

    Optional<WayBack> find(List<SstView> present) {
        return Optional.ofNullable(seen)
                .map(layers -> WayBack.of(present, layers, spans, journalId, version, settledBelow));
    }

    /** @param folded the inherited spans that the new runs replace */
    void beforeChange(List<SstView> present, List<Span> folded) {
        if (seen == null) {
            begin(WayBack.stateOf(present));
        }
        version++;
        settledBelow = localFiles.firstUnfinished();
        spans.addAll(folded);
    }

    /** A new owner holds a whole span in memory, so they are joined only up to a snapshot's size. */
    void beforeSnapshot(List<SstView> present, Span own, long bytes) {
        beforeChange(present, List.of());
        if (spans.size() >= SEPARATE_SPANS
                && spans.getLast().epoch().equals(own.epoch())
                && lastSpanBytes + bytes <= localFiles.snapshotBytes() << halvings) {
            spans.add(spans.removeLast().extendedTo(own.lastCommit()));
            lastSpanBytes += bytes;
        } else {
            spans.add(own);
            lastSpanBytes = bytes;
            halveIfMany(own.epoch());
        }
    }

    private void halveIfMany(Epoch epoch) {
        int inherited =
                (int) spans.stream().filter(span -> !span.epoch().equals(epoch)).count();
        if (spans.size() - inherited > MAX_SPANS) {
            for (int i = inherited; i + 2 < spans.size(); i++) {
                spans.set(i, spans.get(i).extendedTo(spans.remove(i + 1).lastCommit()));
            }
            halvings++;
        }
    }

    /** Takes a leader's word that its store has the runs of a checkpoint that this epoch has restated. Returns whether that is news. */
    boolean onSeen(Checkpoint checkpoint, List<SstView> present) {
        WayBack way = checkpoint.wayBack().orElseThrow();
        List<SstView> layers = WayBack.stateOf(checkpoint.layers());
        if (seen == null || frozen || way.version() <= seenVersion || !areSpared(layers, seen, present)) {
            return false;
        }
        seenVersion = way.version();
        halvings = 0;
        localFiles.stopSparing(sparedFrom);
        if (seenVersion == version) {
            seen = null;
            spans.clear();
            return true;
        }
        seen = layers;
        sparedFrom = way.runsSettledBelow();
        localFiles.spareFrom(sparedFrom);
        // A span that has grown since stays whole. It does no harm to apply changes again, as long as all later ones
        // follow.
        while (!spans.isEmpty() && way.spans().contains(spans.getFirst())) {
            spans.removeFirst();
        }
        return true;
    }

    /** From now on it stays as it is. */
    void freeze() {
        if (seen != null && !frozen) {
            localFiles.stopSparing(sparedFrom);
        }
        frozen = true;
    }

    private void begin(List<SstView> layers) {
        seen = layers;
        settledBelow = localFiles.firstUnfinished();
        sparedFrom = settledBelow;
        if (!frozen) {
            localFiles.spareFrom(sparedFrom);
        }
    }

    /** An inherited run is spared only while some root has it. */
    private boolean areSpared(List<SstView> layers, List<SstView> earlier, List<SstView> present) {
        Set<SstFile> roots = Stream.concat(earlier.stream(), present.stream())
                .map(SstView::run)
                .collect(Collectors.toSet());
        return layers.stream()
                .map(SstView::run)
                .allMatch(run -> roots.contains(run) || localFiles.isOwnFrom(sparedFrom, run));
    }
}
