package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedSavepoint;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.StoreProblem;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes savepoints by a {@link SavepointSchedule}, and deletes the oldest of them. It knows its own by their label, which names the job's
 * instance. So it keeps no state of its own, and never touches those of an operator or of another job of the same name.
 */
public final class SavepointScheduler {
    public static final String LABEL_PREFIX = "scheduled by ";

    private static final Logger LOG = LoggerFactory.getLogger(SavepointScheduler.class);
    private static final Duration LONGEST_WAIT_AFTER_FAILURE = Duration.ofMinutes(5);

    private final LeaderContext context;
    private final ControlState state;
    private final SavepointTaker taker;
    private final SavepointSchedule schedule;
    private final String label;

    /** The latest savepoint after which the old ones have been deleted. */
    private Optional<SavepointId> expiredAfter = Optional.empty();

    private Optional<String> expiryFailure = Optional.empty();
    private Optional<String> refusal = Optional.empty();
    private boolean isExpiring;

    /** The latest savepoint, and when this leader first saw that it had ended. */
    private Optional<SavepointId> noticed = Optional.empty();

    private long noticedNanos;

    public SavepointScheduler(LeaderContext context, SavepointTaker taker, SavepointSchedule schedule) {
        this.context = context;
        this.state = context.state();
        this.taker = taker;
        this.schedule = schedule;
        this.label = LABEL_PREFIX + state.layout().instance();
    }

    public void start() {
        context.ports().loop().schedule(context.settings().collectionInterval(), () -> {
            expireIfDue();
            refusal = isDue()
                    ? taker.begin(
                                    SavepointId.of(
                                            context.topics().job(),
                                            context.ports().random().nextLong()),
                                    label,
                                    false)
                            .map(why -> "the scheduled savepoint cannot begin: " + why)
                    : Optional.empty();
            start();
        });
    }

    public List<Problem> problems() {
        Optional<String> failure = latest(saving -> !saving.isUnderWay())
                .filter(saving -> saving.phase() == SaveStatus.Phase.FAILED
                        && state.stop().isEmpty())
                .map(saving -> "the scheduled savepoint " + saving.id() + " has failed, and another will be tried: "
                        + saving.failure());
        return refusal.or(() -> failure).or(() -> expiryFailure).stream()
                .map(text -> StoreProblem.SAVEPOINT_SCHEDULE_FAILING.of(
                        context.topics().job(), text))
                .toList();
    }

    private boolean isDue() {
        boolean isRunning = state.plan().number() > 0
                && state.stop().filter(stop -> stop.stages() > 0).isEmpty();
        return isRunning
                && state.savingUnderWay().isEmpty()
                && latest(_ -> true).map(this::isLongAgo).orElse(true);
    }

    /** A wrong clock must not put the schedule off. So one that is far in the future counts too, and so does the monotonic clock. */
    private boolean isLongAgo(LoggedSavepoint last) {
        if (!noticed.equals(Optional.of(last.id()))) {
            noticed = Optional.of(last.id());
            noticedNanos = context.nanos();
        }
        long millis = Math.max(
                Math.abs(context.ports().loop().wallMillis() - last.startedMillis()),
                Duration.ofNanos(context.nanos() - noticedNanos).toMillis());
        return millis >= schedule.interval().toMillis()
                || (last.phase() == SaveStatus.Phase.FAILED && millis >= LONGEST_WAIT_AFTER_FAILURE.toMillis());
    }

    private Optional<LoggedSavepoint> latest(Predicate<LoggedSavepoint> wanted) {
        return state.savings().reversed().stream()
                .filter(saving -> saving.label().equals(label))
                .filter(wanted)
                .findFirst();
    }

    private void expireIfDue() {
        Optional<SavepointId> newest =
                latest(saving -> saving.phase() == SaveStatus.Phase.DONE).map(LoggedSavepoint::id);
        if (isExpiring || newest.isEmpty() || newest.equals(expiredAfter)) {
            return;
        }
        isExpiring = true;
        context.decisions()
                .whenConfirmed(() -> context.ports()
                        .tasks()
                        .submit(Tasks.Kind.UPKEEP, () -> expire(newest.get()), result -> {
                            isExpiring = false;
                            expiryFailure = Optional.empty();
                            switch (result) {
                                case Result.Ok<Result.Done> _ -> expiredAfter = newest;
                                case Result.Failed<Result.Done> failed ->
                                    expiryFailure = Optional.of(
                                            "old scheduled savepoints cannot be deleted: " + failed.detail());
                            }
                        }));
    }

    /** Only complete ones count as kept. One that a job still reads is refused, and is tried again after the next savepoint. */
    private Result.Done expire(SavepointId newest) throws IOException {
        Catalog catalog = new Catalog(context.ports().store());
        int kept = 0;
        for (Catalog.Entry entry : catalog.list().reversed()) {
            boolean isOwn =
                    entry.manifest().filter(it -> it.label().equals(label)).isPresent();
            if (isOwn && (kept < schedule.kept() || entry.id().equals(newest))) {
                kept += entry.condition() == Catalog.Condition.COMPLETE ? 1 : 0;
            } else if (isOwn || isHalfDeleted(entry, newest)) {
                LOG.info(
                        "Savepoint {} has expired, {}",
                        entry.id(),
                        catalog.delete(entry, false)
                                .map(why -> "but stays: " + why)
                                .orElse("and is deleted"));
            }
        }
        return Result.Done.DONE;
    }

    /** It no longer shows its label, but somebody has asked for it to go. */
    private static boolean isHalfDeleted(Catalog.Entry entry, SavepointId own) {
        return entry.condition() == Catalog.Condition.DELETING && entry.id().isOfSameJobAs(own);
    }
}
