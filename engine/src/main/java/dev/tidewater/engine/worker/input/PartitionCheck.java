package dev.tidewater.engine.worker.input;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Stops a stage whose input has gained partitions, since the records in those are never read.
 *
 * <p>A stage with event time would move its watermark past them, so it may use a read only once the brokers have said,
 * after that read, that the topic has not grown. Without event time, each key's results are still those of a prefix of its
 * records, so a look every second is enough. Such a stage asks the brokers only about a record that seems misplaced, since
 * rejecting all that are right for the grown topic would throw much of its input away.
 */
public final class PartitionCheck {
    /** What growth would do to a stage. */
    public enum Stake {
        /** Only the job writes its topic, and keeps to the partitions that it began with. */
        NOTHING,
        LATE_RESULTS,
        WRONG_RESULTS;

        public static Stake of(Stage<?, ?> stage) {
            if (stage.isInternal()) {
                return NOTHING;
            }
            return stage.eventTime() == null ? LATE_RESULTS : WRONG_RESULTS;
        }
    }

    private static final long LOOK_NANOS = Duration.ofSeconds(1).toNanos();

    /** A description lists every partition, so large ones are asked for less often. */
    private static final long LOOK_NANOS_PER_PARTITION = Duration.ofMillis(10).toNanos();

    private final Ports ports;
    private final JobTopology.Input input;
    private final Stake stake;
    private final LongSupplier latestSerial;
    private final Runnable onAnswer;
    private final Backoff backoff;

    /** What is to run if the next question finds no growth. */
    private List<Runnable> waiting = new ArrayList<>();

    private boolean asking;
    private long confirmedSerial;
    private long requestedSerial;
    private boolean looking;
    private long lookedNanos;
    private boolean grown;
    private Problem finding;

    PartitionCheck(Ports ports, JobTopology.Input input, Stake stake, LongSupplier latestSerial, Runnable onAnswer) {
        this.ports = ports;
        this.input = input;
        this.stake = stake;
        this.latestSerial = latestSerial;
        this.onAnswer = onAnswer;
        this.backoff = new Backoff(ports.loop());
        this.lookedNanos = ports.loop().nanos() - LOOK_NANOS - LOOK_NANOS_PER_PARTITION * input.partitions();
        this.finding = growth("more");
    }

    /** Whether the topic was unchanged after this batch was read. If that is not known, it sets about finding out. */
    public boolean isUnchangedAfter(InputBatch batch) {
        if (stake != Stake.LATE_RESULTS || batch.serial() <= confirmedSerial) {
            return true;
        }
        if (batch.serial() > requestedSerial) {
            long serial = latestSerial.getAsLong();
            requestedSerial = serial;
            whenUnchanged(() -> confirmedSerial = serial);
        }
        return false;
    }

    /** Once it has, the stage does nothing more. */
    boolean hasGrown() {
        return grown;
    }

    String topic() {
        return input.topic();
    }

    Optional<Problem> problem() {
        if (grown) {
            return Optional.of(finding);
        }
        return backoff.problem()
                .map(why -> InputProblem.INPUT_UNAVAILABLE.of(
                        input.topic(),
                        "it waits until the brokers confirm that topic " + input.topic()
                                + " has not gained partitions: " + why
                                + ". Check the brokers, and that this worker can reach them all"));
    }

    /** Runs an action once a read that has just been answered may be used, which is never if the topic has grown. */
    void admit(Runnable use) {
        if (stake == Stake.WRONG_RESULTS) {
            whenUnchanged(use);
        } else {
            use.run();
        }
    }

    void lookIfDue() {
        long intervalNanos = Math.max(LOOK_NANOS, LOOK_NANOS_PER_PARTITION * input.partitions());
        if (stake == Stake.NOTHING || looking || ports.loop().nanos() - lookedNanos < intervalNanos) {
            return;
        }
        looking = true;
        ports.log().describeTopic(input.topic(), result -> {
            looking = false;
            lookedNanos = ports.loop().nanos();
            if (!(result instanceof Result.Ok<Log.TopicInfo>(Log.TopicInfo topic))) {
                return;
            }
            if (topic.id().contradicts(input.state().topicId())) {
                // A stage that has seen growth reads no more, so no failed read would tell of this.
                finding = InputProblems.recreated("topic " + input.topic() + " was deleted and created again", input);
            } else if (topic.partitions() > input.partitions()) {
                finding = growth(Integer.toString(topic.partitions()));
                onGrown();
            }
        });
    }

    private void whenUnchanged(Runnable action) {
        if (!grown) {
            waiting.add(action);
            ask();
        }
    }

    private void ask() {
        if (asking || waiting.isEmpty()) {
            return;
        }
        asking = true;
        // Reads that were answered together share one question.
        ports.loop().schedule(0, () -> {
            List<Runnable> covered = waiting;
            waiting = new ArrayList<>();
            Partition firstNew = new Partition(input.topic(), input.partitions());
            backoff.<Boolean>persist(then -> ports.log().exists(firstNew, then), exists -> {
                asking = false;
                if (exists || grown) {
                    onGrown();
                } else {
                    covered.forEach(Runnable::run);
                    onAnswer.run();
                    ask();
                }
            });
        });
    }

    private void onGrown() {
        if (!grown) {
            ports.witness().saw(CoverageMark.INPUT_GAINED_PARTITIONS);
        }
        grown = true;
        waiting.clear();
        onAnswer.run();
    }

    private Problem growth(String count) {
        String text = "topic " + input.topic() + " has " + count + " partitions but had " + input.partitions()
                + " when the job began, so keys now go elsewhere. The stage is blocked. To keep its state, run"
                + " 'tidewater savepoint take --stop' and start a new job with --from-savepoint";
        return InputProblem.INPUT_GREW.of(input.topic(), text).withRemedy("tidewater savepoint take --stop");
    }
}
