package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.PendingOutputs;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.wire.Field;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What the control log says of where terms may publish, and of the results that were unpublished when their ranges changed hands. */
public final class LoggedOutputs {
    /** Where a finisher found the end of a partition, before anybody had sent it a record of this term. */
    public record Floor(
            @Field(1) Term term,
            @Field(2) Partition partition,
            @Field(3) Position position) {}

    /** All of it, for a restatement. */
    public record Restated(
            @Field(1) List<PendingOutputs> pending,
            @Field(2) List<UnfinishedTerm> unfinished,
            @Field(3) List<Floor> floors,
            @Field(4) List<OutputScopes.Scope> scopes,
            @Field(5) List<String> scattered) {
        private static final Restated NOTHING = new Restated(List.of(), List.of(), List.of(), List.of(), List.of());
    }

    private final Map<Epoch, PendingOutputs> pending = new TreeMap<>();
    private final Map<Integer, Set<Epoch>> byInputPartition = new HashMap<>();
    private final Map<Term, Set<Epoch>> byOwner = new TreeMap<>();
    private final Map<Term, UnfinishedTerm> unfinished = new TreeMap<>();
    private final Map<Term, Map<Partition, Floor>> floors = new TreeMap<>();
    private final OutputScopes scopes = new OutputScopes();

    static LoggedOutputs of(Restated restated) {
        LoggedOutputs outputs = new LoggedOutputs();
        restated.pending().forEach(outputs::put);
        restated.unfinished().forEach(outputs::put);
        restated.floors().forEach(outputs::put);
        outputs.scopes.restore(restated.scopes(), restated.scattered());
        return outputs;
    }

    /** Empty if there is nothing to say, as in every job that lacks the feature. */
    Optional<Restated> restate() {
        List<Floor> allFloors =
                floors.values().stream().flatMap(each -> each.values().stream()).toList();
        Restated all = new Restated(
                List.copyOf(pending.values()), unfinished(), allFloors, scopes.scopes(), scopes.scattered());
        return all.equals(Restated.NOTHING) ? Optional.empty() : Optional.of(all);
    }

    void apply(ControlEvent.OfOutputs event) {
        switch (event) {
            case ControlEvent.OutputsPending(PendingOutputs outputs) -> put(outputs);
            case ControlEvent.TermUnfinished(UnfinishedTerm term) -> put(term);
            case ControlEvent.FloorFound(Floor floor) -> put(floor);
            case ControlEvent.OutputScattered(String topic) -> scopes.onScattered(topic);
        }
    }

    void onResumed(Term term, Resumption resumption) {
        unfinished.computeIfPresent(term, (_, logged) -> logged.with(resumption));
    }

    void onTermEnded(Term term) {
        scopes.onTermEnded(term);
        if (!unfinished.containsKey(term)) {
            floors.remove(term);
        }
    }

    public OutputScopes scopes() {
        return scopes;
    }

    /** Whether no results are pending. */
    public boolean isEmpty() {
        return pending.isEmpty() && unfinished.isEmpty();
    }

    public Optional<PendingOutputs> findPending(Epoch epoch) {
        return Optional.ofNullable(pending.get(epoch));
    }

    /** The terms that own an epoch with pending outputs. */
    public Set<Term> owners() {
        return Collections.unmodifiableSet(byOwner.keySet());
    }

    public List<PendingOutputs> ownedBy(Term owner) {
        return all(byOwner.getOrDefault(owner, Set.of())).toList();
    }

    public Stream<PendingOutputs> overlapping(Range range) {
        return all(byInputPartition.getOrDefault(range.partition(), Set.of()))
                .filter(outputs -> outputs.range().overlaps(range));
    }

    public List<UnfinishedTerm> unfinished() {
        return List.copyOf(unfinished.values());
    }

    public Optional<UnfinishedTerm> findUnfinished(Term term) {
        return Optional.ofNullable(unfinished.get(term));
    }

    public Optional<Position> findFloor(Term term, Partition partition) {
        return Optional.ofNullable(floors.getOrDefault(term, Map.of()).get(partition))
                .map(Floor::position);
    }

    private Stream<PendingOutputs> all(Set<Epoch> epochs) {
        return epochs.stream().flatMap(epoch -> findPending(epoch).stream());
    }

    private void put(PendingOutputs outputs) {
        if (outputs.isEmpty()) {
            pending.remove(outputs.epoch());
        } else {
            pending.put(outputs.epoch(), outputs);
        }
        index(byInputPartition, outputs.range().partition(), outputs);
        index(byOwner, outputs.owner(), outputs);
    }

    private static <K> void index(Map<K, Set<Epoch>> index, K key, PendingOutputs outputs) {
        if (outputs.isEmpty()) {
            index.computeIfPresent(
                    key, (_, epochs) -> epochs.remove(outputs.epoch()) && epochs.isEmpty() ? null : epochs);
        } else {
            index.computeIfAbsent(key, _ -> new TreeSet<>()).add(outputs.epoch());
        }
    }

    private void put(UnfinishedTerm term) {
        if (term.partitions().isEmpty()) {
            unfinished.remove(term.term());
            floors.remove(term.term());
        } else {
            unfinished.put(term.term(), term);
        }
    }

    private void put(Floor floor) {
        floors.computeIfAbsent(floor.term(), _ -> new LinkedHashMap<>()).putIfAbsent(floor.partition(), floor);
    }
}
