package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Term;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** The open terms by something that never changes in a term, so that no message has to walk the fleet. */
final class MemberIndex<K> {
    private final Function<Member, K> keyOf;
    private final Map<K, TreeSet<Term>> terms = new HashMap<>();

    MemberIndex(Function<Member, K> keyOf) {
        this.keyOf = keyOf;
    }

    void add(Member member) {
        terms.computeIfAbsent(keyOf.apply(member), _ -> new TreeSet<>()).add(member.term());
    }

    void remove(Member member) {
        terms.computeIfPresent(
                keyOf.apply(member), (_, same) -> same.remove(member.term()) && same.isEmpty() ? null : same);
    }

    /** Oldest first. */
    SortedSet<Term> with(K key) {
        SortedSet<Term> found = terms.get(key);
        return found != null ? found : Collections.emptySortedSet();
    }

    /** One term for each key, oldest first. */
    Stream<Term> oldestOfEach() {
        return terms.values().stream().map(TreeSet::first).sorted();
    }

    void forEach(BiConsumer<K, SortedSet<Term>> action) {
        terms.forEach(action);
    }
}
