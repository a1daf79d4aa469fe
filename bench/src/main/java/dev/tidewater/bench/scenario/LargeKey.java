package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.JobChoice;
import dev.tidewater.bench.load.QueryLoad;
import dev.tidewater.bench.query.Balances;
import dev.tidewater.bench.query.Query;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Each partition has one large key, so that any even share of the work has to move one. */
@Command(
        name = "large-key",
        description = "Move a key whose map has 10 million entries, while events go to any of them.")
final class LargeKey extends QueryScenario {
    @Option(names = "--entries", defaultValue = "10000000", description = "In each partition's one key.")
    int entries;

    @Option(names = "--spread", description = "For comparison, give each entry a key of its own.")
    boolean spread;

    @Override
    Map<String, String> defaults() {
        return Map.of("--partitions", "2", "--workers", "1", "--peak", "2", "--rate", "5000");
    }

    @Override
    JobChoice job() {
        return new JobChoice("balances", List.of(), List.of());
    }

    @Override
    String sizes() {
        return format("%,d entries a partition, %s", entries, spread ? "each in a key of its own" : "in one key");
    }

    @Override
    Query query(int partitions) {
        long[] keys = IntStream.range(0, partitions)
                .mapToLong(partition -> LongStream.iterate(0, key -> key + 1)
                        .filter(key -> QueryLoad.partitionOf(key, partitions) == partition)
                        .findFirst()
                        .orElseThrow())
                .toArray();
        return new Balances(
                options.seed,
                Math.multiplyExact(entries, partitions),
                account -> spread ? account : keys[(int) (account % partitions)]);
    }
}
