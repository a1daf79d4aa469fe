package dev.tidewater.verify.sim.check;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * P5: a stalled output partition delays only the results that go to it. All others come out while it lasts, through any move or
 * failover. The one excuse is backpressure on an input partition that has results waiting for a stalled one.
 */
public final class ContainmentChecker {
    /** More than any result of the ledger takes. */
    private static final int RESULT_BYTES = 100;

    /** More than a dead letter's key and headers take. */
    private static final int HEADER_BYTES = 400;

    private record Due(LedgerResult result, int inputPartition, Partition output, int bytes) {}

    private final Scenario scenario;
    private final LedgerOracle oracle;
    private final ExactlyOnceChecker published;

    public ContainmentChecker(Scenario scenario, LedgerOracle oracle, ExactlyOnceChecker published) {
        this.scenario = scenario;
        this.oracle = oracle;
        this.published = published;
    }

    /** Names a result that has no reason to wait for these partitions and has yet to be published, if there is one. */
    public Optional<String> missingBesides(Set<Partition> stalled) {
        Map<Boolean, List<Due>> byStall =
                unpublished().collect(Collectors.partitioningBy(due -> stalled.contains(due.output())));
        List<Due> waiting = Objects.requireNonNull(byStall.get(true));
        boolean mayBeFull = waiting.stream().mapToLong(Due::bytes).sum()
                >= 4L * scenario.settings().commitBytes();
        Set<Integer> excused =
                waiting.stream().filter(_ -> mayBeFull).map(Due::inputPartition).collect(Collectors.toSet());
        return Objects.requireNonNull(byStall.get(false)).stream()
                .filter(due -> !excused.contains(due.inputPartition()))
                .findFirst()
                .map(due -> "only " + stalled + " stalled, but " + due.output() + " lacks " + due.result());
    }

    private Stream<Due> unpublished() {
        List<Due> all = new ArrayList<>();
        for (LedgerOracle.History history : oracle.histories()) {
            // An upsert may replace the totals before it, so those before the last that was published will never come.
            boolean isReplaced = false;
            for (LedgerOracle.Version version : history.versions().reversed()) {
                LedgerResult total = new LedgerResult.Total(history.key(), version.line());
                isReplaced |= published.has(total);
                if (!isReplaced) {
                    all.add(keyed(total, history.key(), history));
                }
                String book = version.book();
                if (book != null) {
                    all.add(keyed(new LedgerResult.BookEntry(book, version.line()), book, history));
                }
            }
        }
        oracle.deadLetters()
                .forEach((place, record) -> all.add(new Due(
                        new LedgerResult.DeadLetter(place, record),
                        place.partition(),
                        new Partition(Ledger.DEAD_LETTERS, place.partition() % scenario.outputPartitions()),
                        HEADER_BYTES + (record.value() == null ? 0 : record.value().length))));
        return all.stream().filter(due -> !published.has(due.result()));
    }

    private Due keyed(LedgerResult result, String outputKey, LedgerOracle.History source) {
        byte[] key = Codecs.STRING.encode(outputKey);
        int index = Keys.partition(Partitioner.MURMUR2, key, 0, key.length, scenario.outputPartitions());
        return new Due(result, source.partition(), new Partition(result.topic(), index), RESULT_BYTES);
    }
}
