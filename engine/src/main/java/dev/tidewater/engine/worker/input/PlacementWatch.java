package dev.tidewater.engine.worker.input;

import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.MisplacedKeys;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.Optional;

/**
 * Says when the misplaced records that one worker rejects for a stage are more than strays: either another client's hash fits them, or
 * they are a large share of the input. They are rejected all the same.
 */
public final class PlacementWatch {
    /** Longer than the alert for an unhealthy job waits, so that a sender which runs once a day is noticed too. */
    private static final long HOLD_NANOS = Duration.ofMinutes(10).toNanos();

    private static final long HALF_LIFE_NANOS = Duration.ofMinutes(1).toNanos();
    private static final int MIN_MISPLACED = 20;

    /** A producer that ignores the stage's hash misplaces at least half of its records. */
    private static final double MAX_STRAY_SHARE = 1 / 3.0;

    /** Beyond so many, old strays would hide a new producer. */
    private static final int MAX_UNEXPLAINED_KEYS = 64;

    private final Stage<?, ?> stage;
    private int partitions;
    private MisplacedKeys keys;
    private long placed;
    private long misplaced;
    private long halvedNanos;

    private boolean hasNews;
    private boolean isTroubled;
    private long foundNanos;
    private Optional<Partitioner> culprit = Optional.empty();

    PlacementWatch(Stage<?, ?> stage, int partitions, long nowNanos) {
        this.stage = stage;
        this.partitions = partitions;
        this.keys = new MisplacedKeys(partitions);
        this.halvedNanos = nowNanos;
    }

    void follow(int latestPartitions) {
        if (latestPartitions > partitions) {
            partitions = latestPartitions;
            keys = new MisplacedKeys(partitions);
        }
    }

    public void onPlaced() {
        placed++;
    }

    /** @param partition as Kafka numbers it */
    public void onMisplaced(Records records, int index, int partition) {
        misplaced++;
        hasNews = true;
        keys.add(records.data(), records.keyStarts()[index], records.keyLengths()[index], partition);
    }

    void tick(long nowNanos) {
        if (hasNews) {
            hasNews = false;
            judge(nowNanos);
        }
        if (isTroubled && nowNanos - foundNanos > HOLD_NANOS) {
            isTroubled = false;
            culprit = Optional.empty();
        }
        // A slow input keeps its counts, or it would never have enough to be judged by.
        if (nowNanos - halvedNanos > HALF_LIFE_NANOS && (placed + misplaced) * MAX_STRAY_SHARE > 2 * MIN_MISPLACED) {
            placed /= 2;
            misplaced /= 2;
            halvedNanos = nowNanos;
        }
    }

    private void judge(long nowNanos) {
        Optional<Partitioner> explanation = keys.explanation();
        if (explanation.isPresent() || keys.count() >= MAX_UNEXPLAINED_KEYS) {
            keys = new MisplacedKeys(partitions);
        }
        if (explanation.isPresent()
                || (misplaced >= MIN_MISPLACED && misplaced > (placed + misplaced) * MAX_STRAY_SHARE)) {
            culprit = explanation.isPresent() ? explanation : culprit;
            isTroubled = true;
            foundNanos = nowNanos;
            placed = 0;
            misplaced = 0;
        }
    }

    Optional<Problem> problem() {
        if (!isTroubled) {
            return Optional.empty();
        }
        String cause = culprit.map(hash -> "a producer partitions them by " + hash.name())
                .orElse("over a third of them are in the wrong partition");
        String text =
                ("rejects records of topic %1$s, since %2$s, and stage %3$s expects %4$s. Have the producers use %4$s and send"
                                + " the dead letters again, or start a new job whose partitionedBy(...) names the producers' partitioner")
                        .formatted(
                                stage.input(),
                                cause,
                                stage.name(),
                                stage.partitioner().name());
        return Optional.of(InputProblem.INPUT_MISPLACED.of(stage.input(), text));
    }
}
