package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.savepoint.Savepoint;
import dev.tidewater.engine.savepoint.SavepointId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed's {@link Succession} of {@link Alarms} jobs. P10 across stages: what the first had published by the cut and what
 * the second publishes are together the results of one pass over the log. A record that was in flight between stages, or a
 * timer or a watermark that was not saved, would change a sum or leave a gap.
 */
final class SavedAlarmsSimulation implements Plot.Run, Saver.Observer {
    private static final Logger LOG = LoggerFactory.getLogger(SavedAlarmsSimulation.class);

    private record Result(Partition partition, OutputRecords.Entry entry) {
        String text() {
            return partition.topic() + Arrays.toString(entry.key()) + Arrays.toString(entry.value());
        }
    }

    private final long seed;
    private final World world;
    private final Scenario scenario;
    private final Alarms.Terms terms;
    private final Cluster cluster;
    private final Callers callers;
    private final Succession succession;
    private final List<Result> results = new ArrayList<>();
    private final Map<SavepointId, Integer> resultsAtRequest = new HashMap<>();
    private final Map<SavepointId, Integer> resultsAtCut = new HashMap<>();

    SavedAlarmsSimulation(long seed) {
        this.seed = seed;
        Dice dice = new Dice(seed).fork();
        scenario = Scenario.draw(dice.fork());
        // No partition goes idle, since then what is late would depend on when each job happened to run.
        terms = new Alarms.Terms(dice.chance(0.1) ? 0 : dice.spread(10, 1000), 0, dice.spread(50, 3000));
        world = World.create(dice);
        cluster = new Cluster(world, scenario, broken -> Alarms.job(terms, scenario.partitioner(), broken));
        callers = new Callers(world, scenario, terms, cluster.kafka());
        succession = new Succession(world, scenario, cluster, this);
    }

    @Override
    public Timeline timeline() {
        return world.timeline();
    }

    /** A cut takes a few commits, and is hard to get wrong unless records are on their way all the while. */
    @Override
    public void onBegun(SavepointId id) {
        resultsAtRequest.put(id, results.size());
        callers.rush(
                world.dice().nanos(0, 8 * scenario.settings().commitInterval().toNanos()));
    }

    @Override
    public void onCut(SavepointId id) {
        resultsAtCut.put(id, results.size());
    }

    @Override
    public Simulation.Outcome run() {
        Throwable failure = null;
        try {
            LOG.info("seed {}: {} {}", seed, terms, scenario);
            List<String> outputs = cluster.job().outputTopics();
            cluster.kafka().observe((partition, _, entry) -> {
                if (outputs.contains(partition.topic())) {
                    results.add(new Result(partition, entry));
                }
            });
            callers.start();
            succession.firstStorm();
            callers.stop();
            Savepoint savepoint = succession.destroyAllButOneOf(succession.savepoints());
            try {
                restore(savepoint);
            } catch (Violation e) {
                throw new Violation("P10", "after " + savepoint.id() + ", " + e.getMessage());
            }
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = e;
        }
        return new Simulation.Outcome(seed, timeline().fingerprint(), timeline().now(), world.coverage(), failure);
    }

    private void restore(Savepoint savepoint) {
        List<Result> first = List.copyOf(results.subList(0, Objects.requireNonNull(resultsAtCut.get(savepoint.id()))));
        results.clear();
        callers.endTime();
        succession.secondStorm(savepoint, cluster.job());
        succession.awaitIndependence(savepoint);
        long deadline = timeline().now() + 60 * Timeline.SECONDS;
        while (isUnfinished(first) && timeline().now() < deadline) {
            cluster.ensureWorkers(1);
            timeline().runFor(Timeline.SECONDS);
        }
        timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
        together(first, Objects.requireNonNull(resultsAtRequest.get(savepoint.id())))
                .audit(callers.sent());
    }

    /** Until the second job has repeated all that it will, the two jobs' results do not join up. */
    private boolean isUnfinished(List<Result> first) {
        Set<String> known = first.stream().map(Result::text).collect(Collectors.toSet());
        return checkerOf(Stream.concat(
                        first.stream(), results.stream().filter(result -> !known.contains(result.text()))))
                .missing(callers.sent())
                .isPresent();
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
        AlarmChecker checker = new AlarmChecker(terms);
        published.forEach(result -> checker.onReplicated(result.partition(), 0, result.entry()));
        return checker;
    }
}
