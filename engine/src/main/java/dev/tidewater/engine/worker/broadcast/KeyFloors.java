package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.keyspace.Slice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/** For each key of a range, a time or a turn that is no earlier than any that it was given. Only the latest keys have floors of their own. */
final class KeyFloors<T> {
    private static final int MAX_KEYS = 4096;

    record Lead<T>(Slice slice, T floor) {}

    private final BinaryOperator<T> later;
    private final SequencedMap<Integer, T> byHash = new LinkedHashMap<>();
    private final List<Lead<T>> leads = new ArrayList<>();
    private T ofOthers;
    private T highest;

    KeyFloors(T ofAll, BinaryOperator<T> later) {
        this.later = later;
        this.ofOthers = ofAll;
        this.highest = ofAll;
    }

    T of(int hash) {
        T own = byHash.isEmpty() ? null : byHash.get(hash);
        T floor = own == null ? ofOthers : later.apply(own, ofOthers);
        for (int i = 0; i < leads.size(); i++) {
            floor = leads.get(i).slice.contains(hash) ? later.apply(leads.get(i).floor, floor) : floor;
        }
        return floor;
    }

    /** Of the keys that have no floors of their own. */
    T ofOthers() {
        return ofOthers;
    }

    /** The others, by their floors, from those that were raised first. */
    Map<T, List<Integer>> hashesByFloor() {
        Map<T, List<Integer>> hashes = new LinkedHashMap<>();
        byHash.forEach((hash, floor) ->
                hashes.computeIfAbsent(floor, _ -> new ArrayList<>()).add(hash));
        return hashes;
    }

    /** Of all keys, apart from their leads. */
    T highest() {
        return highest;
    }

    boolean hasLeads() {
        return !leads.isEmpty();
    }

    List<Lead<T>> leadsBeyond(T floor) {
        leads.removeIf(lead -> covers(ofOthers, lead.floor));
        return leads.stream().filter(lead -> !covers(floor, lead.floor)).toList();
    }

    /** What a key's lead covers is not noted, since a checkpoint would give it to all keys. */
    void raise(int hash, T floor) {
        T own = byHash.getOrDefault(hash, ofOthers);
        if (!covers(ofOthers, floor) && !covers(own, floor) && (leads.isEmpty() || !covers(of(hash), floor))) {
            highest = later.apply(highest, floor);
            byHash.putLast(hash, later.apply(own, floor));
            if (byHash.size() > MAX_KEYS) {
                ofOthers = later.apply(ofOthers, byHash.pollFirstEntry().getValue());
            }
        }
    }

    void raise(Slice slice, T floor) {
        leads.add(new Lead<>(slice, floor));
    }

    void raiseAll(T floor) {
        ofOthers = later.apply(ofOthers, floor);
        highest = later.apply(highest, floor);
    }

    /** Takes over floors of another kind. */
    <S> void raiseBy(KeyFloors<S> others, Function<S, T> translate) {
        raiseAll(translate.apply(others.ofOthers));
        others.leads.forEach(lead -> raise(lead.slice, translate.apply(lead.floor)));
        others.byHash.forEach((hash, floor) -> raise(hash, translate.apply(floor)));
    }

    private boolean covers(T one, T other) {
        return later.apply(one, other).equals(one);
    }
}
