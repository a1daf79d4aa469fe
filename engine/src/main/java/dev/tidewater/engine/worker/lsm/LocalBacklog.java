package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The part of a range's recent commits that is on its disk, while the store has none of them.
 *
 * <p>A <em>spill</em> holds some commits as local runs. While the store is away, the sections of spilled commits also leave memory:
 * they are <em>parked</em>. The journal is still their durable copy, so checkpoints go on naming their spans. No parked span reaches across the
 * end of a spill or of a flush, so the store always gets whole spans.
 */
final class LocalBacklog {
    /** @param merges how many merges its oldest commit has been through */
    record Spill(List<SstView> runs, DraftFiles files, long throughCommit, int merges) {}

    record Parked(Span span, long bytes) {}

    /** Newest first. The oldest may repeat what a snapshot has. */
    private final List<Spill> spills = new ArrayList<>();

    /** Oldest first. */
    private final List<Parked> parked = new ArrayList<>();

    private long parkedBytes;

    List<Spill> spills() {
        return Collections.unmodifiableList(spills);
    }

    List<SstView> runs() {
        return spills.isEmpty() ? List.of() : runsOf(spills);
    }

    static List<SstView> runsOf(List<Spill> some) {
        return some.stream().flatMap(spill -> spill.runs().stream()).toList();
    }

    List<Span> parkedSpans() {
        return parked.isEmpty() ? List.of() : parked.stream().map(Parked::span).toList();
    }

    long parkedBytes() {
        return parkedBytes;
    }

    void add(Spill spill) {
        spill.files().retain();
        spills.addFirst(spill);
    }

    void park(Span span, long bytes) {
        parked.add(new Parked(span, bytes));
        parkedBytes += bytes;
    }

    /** Does nothing if a snapshot has taken the place of an input meanwhile. */
    void replace(List<Spill> inputs, List<SstView> merged, DraftFiles files) {
        int index = Collections.indexOfSubList(spills, inputs);
        if (index >= 0) {
            spills.subList(index, index + inputs.size()).clear();
            inputs.forEach(input -> input.files().release());
            files.retain();
            spills.add(
                    index,
                    new Spill(
                            merged,
                            files,
                            inputs.getFirst().throughCommit(),
                            inputs.getLast().merges() + 1));
        }
    }

    /** Lets go of what the store now has, and returns the parked part of that. */
    List<Parked> dropThrough(long commit) {
        while (!spills.isEmpty() && spills.getLast().throughCommit() <= commit) {
            spills.removeLast().files().release();
        }
        List<Parked> saved = parked.stream()
                .takeWhile(each -> each.span().lastCommit() <= commit)
                .toList();
        parked.subList(0, saved.size()).clear();
        parkedBytes -= saved.stream().mapToLong(Parked::bytes).sum();
        return saved;
    }
}
