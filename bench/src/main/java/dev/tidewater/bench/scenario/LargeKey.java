package dev.tidewater.bench.scenario;

import static dev.tidewater.bench.report.Words.format;

import dev.tidewater.bench.engine.JobChoice;
import dev.tidewater.bench.load.QueryLoad;
import dev.tidewater.bench.query.Balances;
import dev.tidewater.bench.query.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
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

    // Gives the baseline for a large key: the same entries as small keys. Off by default, since the scenario is about
    // one large key. Turn it on for that comparison. No gain was measured. See journal/runs/nexmark.md.
    @Option(names = "--spread", description = "For comparison, give each entry a key of its own.")
    boolean spread;

    @Override
    Map<String, String> defaults() {
        return Map.of("--partitions", "2", "--workers", "1", "--peak", "2", "--rate", "5000");
    }

    @Override
    JobChoice job() {
        List<String> arguments = new ArrayList<>(List.of("accounts=" + accounts()));
        if (!spread) {
            arguments.add("banks=" + largeKeys().stream().map(String::valueOf).collect(Collectors.joining(",")));
        }
        var history = new JobChoice.Import("dev.tidewater.examples.balances.OpenAccounts", arguments);
        return new JobChoice("balances", List.of(), List.of(), List.of(), Optional.of(history));
    }

    @Override
    String sizes() {
        return format("%,d entries a partition, %s", entries, spread ? "each in a key of its own" : "in one key");
    }

    @Override
    void validate() {
        super.validate();
        Options.require(
                options.url == null, "this scenario imports its state, so it must start the job; leave out --url");
    }

    @Override
    Query query(int partitions) {
        List<Long> keys = largeKeys();
        return new Balances(
                options.seed, accounts(), account -> spread ? account : keys.get((int) (account % keys.size())));
    }

    private int accounts() {
        return Math.multiplyExact(entries, options.partitions);
    }

    private List<Long> largeKeys() {
        return IntStream.range(0, options.partitions)
                .mapToObj(partition -> LongStream.iterate(0, key -> key + 1)
                        .filter(key -> QueryLoad.partitionOf(key, options.partitions) == partition)
                        .findFirst()
                        .orElseThrow())
                .toList();
    }
}
