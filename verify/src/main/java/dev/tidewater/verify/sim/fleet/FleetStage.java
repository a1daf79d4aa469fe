package dev.tidewater.verify.sim.fleet;

import dev.tidewater.verify.sim.cluster.Machine;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What one stage of a {@link FleetSimulation} cost. Rates are by the simulated second.
 *
 * @param workerKafkaCalls the mean over all workers, spares included
 * @param mostPeers the most nodes that any one worker sent to, controllers included, other than for reads by key
 * @param mostAskedForReads the most nodes to which any one worker sent a read by key
 */
public record FleetStage(
        String name,
        double seconds,
        double controllerMessages,
        double controllerKilobytes,
        double controllerKafkaCalls,
        double controllerAppends,
        double controllerAppendedKilobytes,
        double workerMessages,
        double workerKafkaCalls,
        int mostPeers,
        int mostAskedForReads) {

    public static final String HEADER = """
                                          | controllers, a second                         | a worker, a second
            stage                 seconds | messages      kB  Kafka calls  appends     kB | messages  Kafka calls  most peers""";

    static FleetStage of(String name, double seconds, Map<Machine, TrafficCounter.Count> counts) {
        List<TrafficCounter.Count> controllers = select(counts, false);
        List<TrafficCounter.Count> workers = select(counts, true);
        return new FleetStage(
                name,
                seconds,
                sum(controllers, count -> count.messages) / seconds,
                sum(controllers, count -> count.messageBytes) / seconds / 1000,
                sum(controllers, count -> count.kafkaCalls) / seconds,
                sum(controllers, count -> count.appends) / seconds,
                sum(controllers, count -> count.appendedBytes) / seconds / 1000,
                sum(workers, count -> count.messages) / seconds / workers.size(),
                sum(workers, count -> count.kafkaCalls) / seconds / workers.size(),
                workers.stream().mapToInt(count -> count.peers.size()).max().orElse(0),
                workers.stream()
                        .mapToInt(count -> count.askedForReads.size())
                        .max()
                        .orElse(0));
    }

    public String row() {
        return String.format(
                Locale.ROOT,
                "%-21s %7.1f | %8.0f %7.0f %12.0f %8.1f %6.1f | %8.1f %12.1f %11d",
                name,
                seconds,
                controllerMessages,
                controllerKilobytes,
                controllerKafkaCalls,
                controllerAppends,
                controllerAppendedKilobytes,
                workerMessages,
                workerKafkaCalls,
                mostPeers);
    }

    private static List<TrafficCounter.Count> select(Map<Machine, TrafficCounter.Count> counts, boolean workers) {
        return counts.entrySet().stream()
                .filter(entry -> (entry.getKey().workerId() != null) == workers)
                .map(Map.Entry::getValue)
                .toList();
    }

    private static double sum(List<TrafficCounter.Count> counts, ToLongFunction<TrafficCounter.Count> figure) {
        return (double) counts.stream().mapToLong(figure).sum();
    }
}
