package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Takes the fragments of the most scattered partitions from their owners, so that they are joined and dealt anew. */
final class Defragmenter {
    private Defragmenter() {}

    /** @param allowance the size of the ranges to take, at most */
    static List<Placement> of(List<Placement> layout, int workers, Profile size, double allowance) {
        int[] rangesOf = new int[Ranges.partitions(layout)];
        layout.forEach(placement -> rangesOf[placement.range().partition()]++);
        List<Range> fragments = fragments(layout, Math.max(1, rangesOf.length / workers));
        fragments.sort(Comparator.<Range>comparingInt(range -> -rangesOf[range.partition()])
                .thenComparing(Comparator.naturalOrder()));
        Set<Range> taken = new HashSet<>();
        double left = allowance;
        for (Range range : fragments) {
            if (size.weight(range) <= left) {
                left -= size.weight(range);
                taken.add(range);
            }
        }
        return layout.stream()
                .map(each -> taken.contains(each.range()) ? new Placement(each.range(), DraftAssignment.NOBODY) : each)
                .toList();
    }

    /** All ranges but the widest of each partition, which stays for the rest to join if its worker has room for them. */
    private static List<Range> fragments(List<Placement> layout, int partitionsPerWorker) {
        List<Placement> widestFirst = new ArrayList<>(layout);
        widestFirst.sort(Comparator.comparingInt(each -> -each.range().slice().width()));
        Set<Integer> settled = new HashSet<>();
        Map<Term, Integer> staying = new HashMap<>();
        List<Range> fragments = new ArrayList<>();
        for (Placement placement : widestFirst) {
            Range range = placement.range();
            boolean hasRoom = staying.getOrDefault(placement.owner(), 0) < partitionsPerWorker;
            if (range.slice().equals(Slice.ALL) || (hasRoom && settled.add(range.partition()))) {
                staying.merge(placement.owner(), 1, Integer::sum);
            } else {
                fragments.add(range);
            }
        }
        return fragments;
    }
}
