package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.savepoint.RewritePiece;
import dev.tidewater.engine.storage.savepoint.RewritePiece.Layers;
import dev.tidewater.engine.storage.sst.SstViews;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Cuts the rewrite of a stage into pieces that need no shuffle. Files are sorted by a hash that does not depend on the partition, and
 * a key stays among the partitions with one remainder. So a piece is one slice of hashes in one such class of partitions.
 */
final class RewritePlan {
    /** A larger class is read several times, since a piece would otherwise outgrow a disk or make tiny files. */
    private static final int MAX_TARGETS = 64;

    private static final int MAX_FILES_PER_PIECE = 16;

    /** So that even a small stage is shared. */
    private static final int WANTED_PIECES = 32;

    private RewritePlan() {}

    /** @param fileBytes the size that it aims to keep each new file under */
    static List<RewritePiece> of(String stage, int partitions, int modulus, List<Layers> saved, long fileBytes) {
        List<RewritePiece> pieces = new ArrayList<>();
        long wantedBytes = bytesOf(saved) / WANTED_PIECES;
        for (int first = 0; first < modulus; first++) {
            int remainder = first;
            List<Layers> sources = saved.stream()
                    .filter(part -> part.partition() % modulus == remainder)
                    .toList();
            for (List<Integer> targets : targetsOf(remainder, partitions, modulus)) {
                long bytes = bytesOf(sources) / (partitions / modulus) * targets.size();
                long limit =
                        Math.clamp(wantedBytes, fileBytes, fileBytes * Math.min(targets.size(), MAX_FILES_PER_PIECE));
                for (Slice slice : slicesFor(bytes, limit)) {
                    List<Layers> within = within(slice, sources);
                    if (!within.isEmpty()) {
                        pieces.add(new RewritePiece(stage, partitions, modulus, targets, slice, within));
                    }
                }
            }
        }
        return pieces;
    }

    private static List<List<Integer>> targetsOf(int remainder, int partitions, int modulus) {
        int inClass = partitions / modulus;
        return IntStream.range(0, inClass)
                .mapToObj(index -> remainder + index * modulus)
                .gather(Gatherers.windowFixed(Math.ceilDiv(inClass, Math.ceilDiv(inClass, MAX_TARGETS))))
                .toList();
    }

    /** By halving, which is compaction's grid too. */
    private static List<Slice> slicesFor(long bytes, long limit) {
        int count = 1;
        while (bytes / count > limit) {
            count *= 2;
        }
        int width = Keys.HASH_LIMIT / count;
        return IntStream.range(0, count)
                .mapToObj(index -> new Slice(index * width, (index + 1) * width))
                .toList();
    }

    private static List<Layers> within(Slice slice, List<Layers> sources) {
        return sources.stream()
                .map(part -> new Layers(part.partition(), SstViews.within(slice, part.views())))
                .filter(part -> !part.views().isEmpty())
                .toList();
    }

    private static long bytesOf(List<Layers> parts) {
        return parts.stream().mapToLong(part -> SstViews.bytes(part.views())).sum();
    }
}
