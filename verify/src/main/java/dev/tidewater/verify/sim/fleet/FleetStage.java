package dev.tidewater.verify.sim.fleet;

import dev.tidewater.verify.sim.cluster.Machine;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What one stage of a {@link FleetSimulation} cost. Rates are by the simulated second.
 *
 * @param longestWaitSeconds of any event for its result
 * @param claims how often a controller took the lead over
 * @param leaderCores the processor time of the busiest controller's thread. Only this and the next differ between two runs that are not charged
 * @param workerKafkaCalls the mean over all workers, spares included
 * @param mostPeers the most nodes that any one worker sent to, controllers included, other than for reads by key
 * @param mostAskedForReads the most nodes to which any one worker sent a read by key
 * @param outputBatches of the whole job, to outputs and to topics between stages
 */
public record FleetStage(
        String name,
        double seconds,
        double longestWaitSeconds,
        int claims,
        double leaderCores,
        double longestStepMillis,
        double controllerMessages,
        double controllerKilobytes,
        double controllerKafkaCalls,
        double controllerAppends,
        double controllerAppendedKilobytes,
        double workerMessages,
        double workerKilobytes,
        double workerKafkaCalls,
        int mostPeers,
        int mostAskedForReads,
        double journalAppends,
        double journalKilobytes,
        double outputBatches,
        double outputKilobytes,
        double storeCalls,
        String details) {

    public static final String HEADER = """
                                          longest        |   the leader   | controllers, a second           | a worker, a second           | the job, a second
            stage                 seconds    wait claims | cores  step ms | messages     kB   Kafka  log kB | messages     kB  Kafka peers | commits      kB  batches      kB   store""";

    static FleetStage of(
            String name, double seconds, FleetLoad.Waits waits, int claims, Map<Machine, TrafficCounter.Count> counts) {
        List<TrafficCounter.Count> controllers = select(counts, false);
        List<TrafficCounter.Count> workers = select(counts, true);
        List<TrafficCounter.Count> all = List.copyOf(counts.values());
        return new FleetStage(
                name,
                seconds,
                waits.longestNanos() / 1e9,
                claims,
                most(controllers, count -> count.processorNanos) / 1e9 / seconds,
                most(controllers, count -> count.longestStepNanos) / 1e6,
                sum(controllers, count -> count.messages) / seconds,
                sum(controllers, count -> count.messageBytes) / seconds / 1000,
                sum(controllers, count -> count.kafkaCalls) / seconds,
                sum(controllers, count -> count.appends) / seconds,
                sum(controllers, count -> count.appendedBytes) / seconds / 1000,
                sum(workers, count -> count.messages) / seconds / workers.size(),
                sum(workers, count -> count.messageBytes) / seconds / workers.size() / 1000,
                sum(workers, count -> count.kafkaCalls) / seconds / workers.size(),
                (int) most(workers, count -> count.peers.size()),
                (int) most(workers, count -> count.askedForReads.size()),
                sum(workers, count -> count.appends) / seconds,
                sum(workers, count -> count.appendedBytes) / seconds / 1000,
                sum(all, count -> count.outputBatches) / seconds,
                sum(all, count -> count.outputBytes) / seconds / 1000,
                sum(all, count -> count.storeCalls) / seconds,
                waits.details());
    }

    public String row() {
        return String.format(
                        Locale.ROOT,
                        "%-21s %7.1f %7.1f %6d | %5.2f %8.0f | %8.0f %6.0f %7.0f %7.1f | %8.1f %6.1f %6.1f %5d | %7.0f %7.0f %8.0f %7.0f %7.0f",
                        name,
                        seconds,
                        longestWaitSeconds,
                        claims,
                        leaderCores,
                        longestStepMillis,
                        controllerMessages,
                        controllerKilobytes,
                        controllerKafkaCalls,
                        controllerAppendedKilobytes,
                        workerMessages,
                        workerKilobytes,
                        workerKafkaCalls,
                        mostPeers,
                        journalAppends,
                        journalKilobytes,
                        outputBatches,
                        outputKilobytes,
                        storeCalls)
                + (details.isEmpty() ? "" : System.lineSeparator() + details);
    }

    private static long most(List<TrafficCounter.Count> counts, ToLongFunction<TrafficCounter.Count> figure) {
        return counts.stream().mapToLong(figure).max().orElse(0);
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
