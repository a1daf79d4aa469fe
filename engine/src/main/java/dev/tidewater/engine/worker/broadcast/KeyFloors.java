package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.keyspace.Slice;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * For each key of a range, a time or a turn that is no earlier than any that it was given.
 *
 * <p>A floor that the range has come to in order holds back no later call, so only the latest keys have those apart. A floor that is
 * <em>ahead</em> of the range would, and stays its key's alone until the range has caught up with it.
 */
final class KeyFloors<T> {
    private static final int MAX_KEYS = 4096;

    record Lead<T>(Slice slice, T floor) {}

    private final BinaryOperator<T> later;
    private final SequencedMap<Integer, T> byHash = new LinkedHashMap<>();
    private final Map<Integer, T> ahead = new LinkedHashMap<>();
    private final List<Lead<T>> leads = new ArrayList<>();
    private T ofOthers;
    private T highest;

    /** The floor that the keys which are ahead were last compared with. */
    private T settled;

    KeyFloors(T ofAll, BinaryOperator<T> later) {
        this.later = later;
        this.ofOthers = ofAll;
        this.highest = ofAll;
        this.settled = ofAll;
    }

    T of(int hash) {
        T own = byHash.isEmpty() ? null : byHash.get(hash);
        T floor = own == null ? ofOthers : later.apply(own, ofOthers);
        T ownAhead = ahead.isEmpty() ? null : ahead.get(hash);
        floor = ownAhead == null ? floor : later.apply(ownAhead, floor);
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
        return grouped(byHash);
    }

    /** The keys that are ahead, by their floors. */
    Map<T, List<Integer>> aheadByFloor() {
        return ahead.isEmpty() ? Map.of() : grouped(ahead);
    }

    /** Of all keys, apart from their leads and those that are ahead. */
    T highest() {
        return highest;
    }

    boolean hasKeysAhead() {
        return !ahead.isEmpty();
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
            remember(hash, floor);
        }
    }

    /** @param room with so many keys ahead already, it counts as a floor that the range has come to */
    void raiseAhead(int hash, T floor, int room) {
        if (covers(of(hash), floor)) {
            return;
        }
        if (ahead.size() >= room) {
            settle();
        }
        if (covers(highest, floor) || (ahead.size() >= room && !ahead.containsKey(hash))) {
            raise(hash, floor);
        } else {
            ahead.merge(hash, floor, later);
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

    private void remember(int hash, T floor) {
        byHash.putLast(hash, later.apply(byHash.getOrDefault(hash, ofOthers), floor));
        if (byHash.size() > MAX_KEYS) {
            ofOthers = later.apply(ofOthers, byHash.pollFirstEntry().getValue());
        }
    }

    /** The keys that the range has caught up with are no longer ahead. */
    void settle() {
        catchUpTo(highest);
    }

    /** The same for a floor that the range has come to, though no key was given it. */
    void catchUpTo(T floor) {
        if (ahead.isEmpty() || covers(settled, floor)) {
            return;
        }
        settled = floor;
        for (Iterator<Map.Entry<Integer, T>> keys = ahead.entrySet().iterator(); keys.hasNext(); ) {
            Map.Entry<Integer, T> key = keys.next();
            if (covers(floor, key.getValue())) {
                highest = later.apply(highest, key.getValue());
                remember(key.getKey(), key.getValue());
                keys.remove();
            }
        }
    }

    private Map<T, List<Integer>> grouped(Map<Integer, T> floors) {
        Map<T, List<Integer>> hashes = new LinkedHashMap<>();
        floors.forEach((hash, floor) ->
                hashes.computeIfAbsent(floor, _ -> new ArrayList<>()).add(hash));
        return hashes;
    }

    private boolean covers(T one, T other) {
        return later.apply(one, other).equals(one);
    }
}
