package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.verify.sim.check.AlarmChecker;
import dev.tidewater.verify.sim.check.InFlightChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.SaveObserver;
import dev.tidewater.verify.sim.clients.AlarmSenders;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Fault;
import dev.tidewater.verify.sim.jobs.Alarms;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed's {@link SaveAndRestore} of {@link Alarms} jobs. P10 across stages: what the first had published by the cut and what
 * the second publishes are together the results of one pass over the log. A record that was in flight between stages, or a
 * timer or a watermark that was not saved, would change a sum or leave a gap.
 */
final class SavedAlarmsSimulation extends Simulation implements SaveObserver {
    private static final Logger LOG = LoggerFactory.getLogger(SavedAlarmsSimulation.class);

    private record Result(Partition partition, OutputRecords.Entry entry) {
        String text() {
            return partition.topic() + Arrays.toString(entry.key()) + Arrays.toString(entry.value());
        }
    }

    private final Alarms.Timing timing;
    private final boolean stops;
    private final Cluster cluster;
    private final AlarmSenders senders;
    private final SaveAndRestore saveAndRestore;
    private final List<Result> results = new ArrayList<>();
    private final Map<SavepointId, Integer> resultsAtRequest = new HashMap<>();
    private final Map<SavepointId, Integer> resultsAtCut = new HashMap<>();

    SavedAlarmsSimulation(long seed, boolean stops) {
        super(seed);
        this.stops = stops;
        Dice dice = world.dice();
        // No partition goes idle, since then what is late would depend on when each job happened to run.
        timing = new Alarms.Timing(dice.chance(0.1) ? 0 : dice.spread(10, 1000), 0, dice.spread(50, 3000));
        cluster = new Cluster(world, scenario, broken -> Alarms.job(timing, scenario.partitioner(), broken));
        senders = new AlarmSenders(world, scenario, timing, cluster.kafka());
        saveAndRestore = new SaveAndRestore(world, scenario, cluster, this, stops);
    }

    /** A cut takes a few commits, and is hard to get wrong unless records are on their way all the while. */
    @Override
    public void onBegun(SavepointId id) {
        resultsAtRequest.put(id, results.size());
        if (world.dice().chance(0.3)) {
            // Later, since this is called while Kafka replicates.
            timeline().after(0, () -> saveAndRestore.nemesis().strikeNow(Fault.DEPOSE_BROKER));
        }
        senders.rush(
                world.dice().uniform(0, 8 * scenario.settings().commitInterval().toNanos()));
    }

    @Override
    public void onCut(SavepointId id) {
        resultsAtCut.put(id, results.size());
    }

    @Override
    void play() {
        LOG.info("seed {}: {} {}", seed, timing, scenario);
        List<String> outputs = cluster.job().outputTopics();
        cluster.kafka().observe((partition, _, entry) -> {
            if (outputs.contains(partition.topic())) {
                results.add(new Result(partition, entry));
            }
        });
        InFlightChecker inFlight = new InFlightChecker(cluster);
        saveAndRestore.onDecision(event -> inFlight.objectionTo(event).ifPresent(why -> {
            throw new Violation("P10", why);
        }));
        senders.start();
        saveAndRestore.firstStorm();
        senders.stop();
        Savepoint savepoint = saveAndRestore.destroyAllButOneOf(saveAndRestore.savepoints());
        try {
            restore(savepoint);
        } catch (Violation e) {
            throw new Violation("P10", "after " + savepoint.id() + ", " + e.getMessage());
        }
    }

    private void restore(Savepoint savepoint) {
        if (stops) {
            // All that the first job ever published counts, so any repeat is a duplicate.
            resultsAtRequest.put(savepoint.id(), results.size());
            resultsAtCut.put(savepoint.id(), results.size());
        }
        List<Result> first = List.copyOf(results.subList(0, Objects.requireNonNull(resultsAtCut.get(savepoint.id()))));
        results.clear();
        senders.endTime();
        saveAndRestore.secondStorm(savepoint, cluster.job());
        saveAndRestore.awaitIndependence(savepoint);
        new Patience(world, cluster, 60 * Timeline.SECONDS, Timeline.SECONDS).outwait(() -> missing(first));
        timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
        together(first, Objects.requireNonNull(resultsAtRequest.get(savepoint.id())))
                .audit(senders.sent());
    }

    /** Until the second job has repeated all that it will, the two jobs' results do not join up. */
    private Optional<String> missing(List<Result> first) {
        Set<String> known = first.stream().map(Result::text).collect(Collectors.toSet());
        return checkerOf(Stream.concat(
                        first.stream(), results.stream().filter(result -> !known.contains(result.text()))))
                .missing(senders.sent());
    }

    /**
     * The first job went on for a moment after the cut, and the second repeats just that. What had been shown before the
     * savepoint was begun is in it, so a repeat of that counts as a duplicate.
     */
    private AlarmChecker together(List<Result> first, int shownBefore) {
        Set<String> repeated = results.stream().map(Result::text).collect(Collectors.toSet());
        Stream<Result> unrepeated =
                first.stream().skip(shownBefore).filter(result -> !repeated.contains(result.text()));
        return checkerOf(Stream.concat(Stream.concat(first.stream().limit(shownBefore), unrepeated), results.stream()));
    }

    private AlarmChecker checkerOf(Stream<Result> published) {
        AlarmChecker checker = new AlarmChecker(timing);
        published.forEach(result -> checker.onReplicated(result.partition(), 0, result.entry()));
        return checker;
    }
}
