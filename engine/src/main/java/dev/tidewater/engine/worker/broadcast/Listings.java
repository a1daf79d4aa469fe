package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.worker.broadcast.PartitionChanges.Cut;
import dev.tidewater.engine.worker.broadcast.Row.Identity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows of a few versions of a table, in key order. Each is made from the nearest other, by looking up only the keys that changed
 * between them. Ranges pass through a backlog at their own pace, so each comes to have a listing that moves on with it.
 */
final class Listings<K, V> {
    private static final int MAX_LISTINGS = 16;

    /** @param counts how many of each partition's kept changes the version has */
    private record Listing<K, V>(List<Integer> counts, List<Row<K, V>> rows) {
        IntStream stepsTo(List<Integer> others) {
            return IntStream.range(0, counts.size()).map(i -> others.get(i) - counts.get(i));
        }
    }

    private final RowIndex<K, V> index;
    private final List<PartitionChanges<K, V>> partitions;
    private final List<Listing<K, V>> listings = new ArrayList<>();

    Listings(RowIndex<K, V> index, List<PartitionChanges<K, V>> partitions) {
        this.index = index;
        this.partitions = partitions;
    }

    /** Must follow anything that happens to the partitions but a new change. */
    void clear() {
        listings.clear();
    }

    /** @param find gives a key's record in that version */
    List<Row<K, V>> of(List<Cut> version, Function<Identity, Optional<Row<K, V>>> find) {
        List<Integer> counts = IntStream.range(0, version.size())
                .mapToObj(i -> partitions.get(i).countBefore(version.get(i).offset()))
                .toList();
        List<Row<K, V>> rows;
        if (listings.isEmpty()) {
            Stream<Identity> keys = Stream.concat(
                    index.rows().map(Row::identity), partitions.stream().flatMap(PartitionChanges::keys));
            rows = update(List.of(), keys, find);
        } else {
            Listing<K, V> nearest = Collections.min(
                    listings,
                    Comparator.comparingInt(
                            each -> each.stepsTo(counts).map(Math::abs).sum()));
            if (nearest.counts.equals(counts)) {
                return nearest.rows;
            }
            rows = update(nearest.rows, keysBetween(nearest.counts, counts), find);
            if (nearest.stepsTo(counts).allMatch(step -> step >= 0)) {
                listings.removeIf(each -> each.counts.equals(nearest.counts));
            }
        }
        listings.add(new Listing<>(counts, rows));
        if (listings.size() > MAX_LISTINGS) {
            listings.removeFirst();
        }
        return rows;
    }

    private Stream<Identity> keysBetween(List<Integer> some, List<Integer> others) {
        return IntStream.range(0, some.size())
                .boxed()
                .flatMap(i -> partitions.get(i).keysBetween(some.get(i), others.get(i)));
    }

    private List<Row<K, V>> update(
            List<Row<K, V>> before, Stream<Identity> keys, Function<Identity, Optional<Row<K, V>>> find) {
        List<Row<K, V>> rows = new ArrayList<>(before.size());
        int copied = 0;
        for (Identity key : keys.filter(Identity::isDecoded).distinct().sorted().toList()) {
            int place =
                    PartitionChanges.countWhile(before, row -> row.identity().compareTo(key) < 0);
            rows.addAll(before.subList(copied, place));
            find.apply(key).filter(row -> !row.isTombstone()).ifPresent(rows::add);
            copied = place < before.size() && before.get(place).identity().equals(key) ? place + 1 : place;
        }
        rows.addAll(before.subList(copied, before.size()));
        return rows;
    }
}
