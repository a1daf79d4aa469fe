package dev.tidewater.engine.worker.input;

import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.GrowthSighting;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Stops a stage whose input has gained partitions, until the job reads those too.
 *
 * <p>A stage with event time would move its watermark past them, so it may use a read only once the brokers have said,
 * after that read, that the topic has not grown. Without event time, each key's results are still those of a prefix of its
 * records, so a look every second is enough. Such a stage asks the brokers only about a record that seems misplaced, since
 * rejecting all that are right for the grown topic would throw much of its input away. Once it has followed a growth it also asks after a read that has a record
 * by an older number, since a key can then come back to a partition, and that record must wait for those which the key had elsewhere.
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

    /** It is asked whether a look is due only once a second, and an answer takes time. */
    private static final long LOOK_SLACK_NANOS = Duration.ofMillis(1500).toNanos();

    private static final long RECOUNT_NANOS = Duration.ofMillis(50).toNanos();

    private final Ports ports;
    private final Stake stake;
    private final CountWatch counts;
    private final LongSupplier latestSerial;
    private final Runnable onAnswer;
    private final Backoff backoff;
    private final Backoff announcements;

    /** What is to run if the next question finds no growth. */
    private List<Runnable> waiting = new ArrayList<>();

    private JobTopology.Input input;
    private Partitioner partitioner = Partitioner.NONE;
    private boolean asking;
    private long confirmedSerial;
    private boolean askingWhetherAnnounced;
    private boolean looking;
    private long lookedNanos;
    private boolean grown;
    private Optional<Problem> recreation = Optional.empty();

    PartitionCheck(
            Ports ports,
            JobTopology.Input input,
            Stake stake,
            LongSupplier latestSerial,
            Runnable onAnswer,
            CountWatch counts) {
        this.counts = counts;
        this.ports = ports;
        this.input = input;
        this.stake = stake;
        this.latestSerial = latestSerial;
        this.onAnswer = onAnswer;
        this.backoff = new Backoff(ports.loop());
        this.announcements = new Backoff(ports.loop());
        this.lookedNanos = ports.loop().nanos() - LOOK_NANOS - LOOK_NANOS_PER_PARTITION * input.topicPartitions();
    }

    /** Takes in a later state of the same topic. The ranges that read it by an earlier number have all been succeeded. */
    void update(JobTopology.Input next) {
        boolean follows = next.topicPartitions() > input.topicPartitions();
        input = next;
        if (follows) {
            counts.onFollowed(next.topicPartitions());
            grown = counts.latest() > next.topicPartitions();
            ask();
        }
    }

    public List<GrowthSighting> sightings() {
        return counts.sightings();
    }

    /** Whether no producer of this batch can have heard of more partitions. If that is not known, it sets about finding out. */
    public boolean isUnchangedAfter(InputBatch batch) {
        if (stake == Stake.NOTHING || batch.serial() <= confirmedSerial) {
            return true;
        }
        if (!askingWhetherAnnounced && !grown) {
            askingWhetherAnnounced = true;
            ports.loop().schedule(0, this::askWhetherAnnounced);
        }
        return false;
    }

    /** This can take longer than the other question, so reads do not wait for it. */
    private void askWhetherAnnounced() {
        long serial = latestSerial.getAsLong();
        Partition firstNew = new Partition(input.topic(), input.topicPartitions());
        long askedNanos = ports.loop().nanos();
        announcements.<Boolean>persist(then -> ports.log().isAnnounced(firstNew, then), isAnnounced -> {
            askingWhetherAnnounced = false;
            boolean isNews = !grown && firstNew.index() == input.topicPartitions();
            if (isNews && isAnnounced) {
                onGrown();
            } else if (isNews) {
                counts.onCount(firstNew.index(), askedNanos, lookNanos() + LOOK_SLACK_NANOS);
                confirmedSerial = serial;
            }
            onAnswer.run();
        });
    }

    /** If it has, the stage does nothing until the job has followed. */
    boolean hasGrown() {
        return grown;
    }

    String topic() {
        return input.topic();
    }

    Optional<Problem> problem() {
        if (grown) {
            return recreation.or(() -> Optional.of(growth()));
        }
        return backoff.problem()
                .or(announcements::problem)
                .map(why -> InputProblem.INPUT_UNAVAILABLE.of(
                        input.topic(),
                        "it waits until the brokers confirm that topic " + input.topic()
                                + " has not gained partitions: " + why
                                + ". Check the brokers, and that this worker can reach them all"));
    }

    /** Runs an action once a read that has just been answered may be used, which is not while the topic has partitions that the job does not read. */
    void admit(Records records, int partition, Runnable use) {
        if (stake == Stake.WRONG_RESULTS || mayHaveComeBack(records, partition)) {
            whenUnchanged(use);
        } else {
            use.run();
        }
    }

    /** Until it has been told, a stage that has followed a growth asks after every read. */
    void placeBy(Partitioner ofStage) {
        partitioner = ofStage;
    }

    /** A record that the present number puts in its partition stays in its source, whatever the next number is. */
    private boolean mayHaveComeBack(Records records, int partition) {
        if (input.state().growths().isEmpty()) {
            return false;
        }
        int partitions = input.topicPartitions();
        for (int i = 0; i < records.count(); i++) {
            int length = records.keyLengths()[i];
            if (partitioner == Partitioner.NONE
                    || length < 1
                    || Keys.partition(partitioner, records.data(), records.keyStarts()[i], length, partitions)
                            != partition) {
                return true;
            }
        }
        return false;
    }

    /** Runs an action once the brokers have denied that the topic has grown. If it has, the action never runs. */
    public void whenNotGrown(Runnable action) {
        int partitions = input.topicPartitions();
        whenUnchanged(() -> {
            if (input.topicPartitions() == partitions) {
                action.run();
            }
        });
    }

    void lookIfDue() {
        if (stake != Stake.NOTHING && ports.loop().nanos() - lookedNanos >= lookNanos()) {
            look();
        }
    }

    void onPause() {
        counts.onPause();
    }

    private long lookNanos() {
        return Math.max(LOOK_NANOS, LOOK_NANOS_PER_PARTITION * input.topicPartitions());
    }

    /** The stage waits for the new number, which some brokers may not have heard yet. */
    private void lookUntilCounted() {
        if (awaitsCount() && counts.canFollow()) {
            look();
            ports.loop().schedule(RECOUNT_NANOS, this::lookUntilCounted);
        }
    }

    private boolean awaitsCount() {
        return grown && recreation.isEmpty() && counts.latest() == input.topicPartitions();
    }

    private void look() {
        if (looking) {
            return;
        }
        looking = true;
        long askedNanos = ports.loop().nanos();
        ports.log().describeTopic(input.topic(), result -> {
            looking = false;
            lookedNanos = ports.loop().nanos();
            if (!(result instanceof Result.Ok<Log.TopicInfo>(Log.TopicInfo topic))) {
                return;
            }
            if (topic.id().contradicts(input.state().topicId())) {
                // A stage that has seen growth reads no more, so no failed read would tell of this.
                recreation = Optional.of(
                        InputProblems.recreated("topic " + input.topic() + " was deleted and created again", input));
            } else if (topic.partitions() > input.topicPartitions()) {
                counts.onCount(topic.partitions(), askedNanos, lookNanos() + LOOK_SLACK_NANOS);
                onGrown();
            } else if (!grown) {
                counts.onCount(topic.partitions(), askedNanos, lookNanos() + LOOK_SLACK_NANOS);
            }
        });
    }

    private void whenUnchanged(Runnable action) {
        waiting.add(action);
        ask();
    }

    private void ask() {
        if (asking || grown || waiting.isEmpty()) {
            return;
        }
        asking = true;
        // Reads that were answered together share one question.
        ports.loop().schedule(0, () -> {
            List<Runnable> covered = waiting;
            waiting = new ArrayList<>();
            Partition firstNew = new Partition(input.topic(), input.topicPartitions());
            long askedNanos = ports.loop().nanos();
            backoff.<Boolean>persist(then -> ports.log().exists(firstNew, then), exists -> {
                asking = false;
                if (exists || grown) {
                    waiting.addAll(0, covered);
                    if (firstNew.index() == input.topicPartitions()) {
                        onGrown();
                    }
                    ask();
                } else {
                    counts.onCount(firstNew.index(), askedNanos, lookNanos() + LOOK_SLACK_NANOS);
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
            grown = true;
            lookUntilCounted();
        }
        onAnswer.run();
    }

    private Problem growth() {
        String count = counts.latest() > input.topicPartitions() ? Integer.toString(counts.latest()) : "more";
        if (counts.canFollow()) {
            String command = InputProblems.follow(input.stage());
            return InputProblem.INPUT_GREW
                    .of(
                            input.topic(),
                            "topic " + input.topic() + " has " + count + " partitions but had "
                                    + input.topicPartitions()
                                    + ", so keys now go elsewhere. The stage waits until the job reads them all. If that does not happen within seconds, '"
                                    + command + "' says why, and how to go on")
                    .withRemedy(command);
        }
        if (!input.state().preloads().isEmpty()) {
            return InputProblem.INPUT_GREW.of(
                    input.topic(),
                    "topic " + input.topic() + " gained partitions while the job was loading its older rows."
                            + " It finishes those first, and takes up the growth within minutes of that");
        }
        String text = "topic " + input.topic() + " has " + count + " partitions but had " + input.partitions()
                + " when the job began, so keys now go elsewhere. The stage is blocked. To keep its state, run"
                + " 'tidewater savepoint take --stop' and start a new job with --from-savepoint";
        return InputProblem.INPUT_GREW.of(input.topic(), text).withRemedy("tidewater savepoint take --stop");
    }
}
