package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.wire.Field;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Each term's <b>scope</b>: the output partitions that it may publish to, and so the only ones that its failover need ask.
 *
 * <p>A scope has the partitions that the keys of the term's ranges belong to, and never shrinks. An output that has once had a result
 * for any other partition is <b>scattered</b>, and is wholly in every scope from then on.
 */
public final class OutputScopes {
    /** @param partitions without those that it has only because their topics are scattered */
    public record Scope(@Field(1) Term term, @Field(2) PartitionSet partitions) {}

    private final Map<Term, PartitionSet> scopes = new TreeMap<>();
    private final Set<String> scattered = new TreeSet<>();

    /** All partitions, for a term that has ended or that began before the job had scopes. */
    public PartitionSet of(Term term, JobTopology layout) {
        return layout.outputs().stream()
                .filter(output -> isScattered(output.name(), layout))
                .map(output -> PartitionSet.ofWhole(output.name(), output.partitions()))
                .reduce(scopes.getOrDefault(term, PartitionSet.ALL), PartitionSet::union);
    }

    public boolean allows(Term term, Partition partition, JobTopology layout) {
        return scopes.getOrDefault(term, PartitionSet.ALL).contains(partition)
                || isScattered(partition.topic(), layout);
    }

    /** A topic between stages always is, since watermarks go to all of it. */
    public boolean isScattered(String topic, JobTopology layout) {
        return scattered.contains(topic)
                || layout.inputs().stream().anyMatch(input -> input.topic().equals(topic));
    }

    void onAdmitted(Term term, JobTopology layout) {
        if (layout.has(Feature.OUTPUT_SCOPES)) {
            scopes.put(term, PartitionSet.NONE);
        }
    }

    void onPlanned(List<ControlEvent.Move> moves, JobTopology layout) {
        Map<Term, Set<Integer>> gained = moves.stream()
                .collect(Collectors.groupingBy(
                        ControlEvent.Move::owner,
                        TreeMap::new,
                        Collectors.mapping(move -> move.range().partition(), Collectors.toSet())));
        gained.forEach((term, inputs) -> scopes.computeIfPresent(
                term,
                (_, scope) -> scope.union(PartitionSet.of(inputs.stream().flatMap(input -> homesOf(input, layout))))));
    }

    void onScattered(String topic) {
        scattered.add(topic);
    }

    void onTermEnded(Term term) {
        scopes.remove(term);
    }

    /** For a state that may lack decisions which had widened them. */
    void forgetScopes() {
        scopes.clear();
    }

    void restore(List<Scope> restated, List<String> scatteredTopics) {
        restated.forEach(scope -> scopes.put(scope.term(), scope.partitions()));
        scattered.addAll(scatteredTopics);
    }

    List<Scope> scopes() {
        return scopes.entrySet().stream()
                .map(each -> new Scope(each.getKey(), each.getValue()))
                .toList();
    }

    List<String> scattered() {
        return List.copyOf(scattered);
    }

    /** One hash gives a key's partition in both topics, so the two numbers are equal modulo any common divisor of the topics' sizes. */
    private static Stream<Partition> homesOf(int input, JobTopology layout) {
        BigInteger inputSize =
                BigInteger.valueOf(layout.inputs().get(layout.stageOf(input)).partitions());
        return layout.outputs().stream().flatMap(output -> {
            int divisor = inputSize.gcd(BigInteger.valueOf(output.partitions())).intValue();
            return everyNth(output, layout.ids().indexOf(input) % divisor, divisor);
        });
    }

    private static Stream<Partition> everyNth(JobTopology.Topic output, int first, int step) {
        return IntStream.iterate(first, index -> index < output.partitions(), index -> index + step)
                .mapToObj(index -> new Partition(output.name(), index));
    }
}
