package dev.tidewater.engine.worker;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.HeldCheck;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.task.Holding;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.TaskContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives the controller the checkpoints that a savepoint is made of. Each is given only once it counts and the outputs up
 * to it are published, so a job that starts from it owes nothing for the input before it.
 *
 * <p>Ranges that feed a later stage are paused from their cut until the controller has cut that stage too. A pause ends by
 * itself after its timeout, and the controller, which asks afterwards whether it held, then tries again.
 * A {@link Stop} pauses whole stages instead, for as long as the assignment has it.
 */
final class SavepointHandler {
    private static final int REMEMBERED_ATTEMPTS = 64;

    private record Waiting(Request.Cut request, Consumer<Response> reply) {}

    private final TaskContext taskContext;
    private final Map<Epoch, RangeTask> ranges;
    private final List<Waiting> waiting = new ArrayList<>();

    private Optional<Address> leader = Optional.empty();

    /** The epochs that each attempt keeps paused. */
    private final Map<Long, Set<Epoch>> pauses = new HashMap<>();

    /** A request that comes late must not renew a pause that has lapsed, or it would seem to have held. */
    private final SequencedSet<Long> ended = new LinkedHashSet<>();

    private Optional<Stop> stop = Optional.empty();

    private IntPredicate isOfStoppedStage = _ -> false;

    SavepointHandler(TaskContext taskContext, Map<Epoch, RangeTask> ranges) {
        this.taskContext = taskContext;
        this.ranges = ranges;
    }

    void update(Message.Assignment assignment) {
        stop = assignment.stop();

        PartitionIds ids = assignment.layout().ids();
        isOfStoppedStage = partition -> stop.isPresent() && stop.get().covers(ids.stageOf(partition));
    }

    void serve(Request.Cut request, Consumer<Response> reply) {
        if (!ended.contains(request.attempt())) {
            // A leader makes one attempt at a time, so any other has been abandoned.
            endAttempts(attempt -> attempt != request.attempt());
        }
        Waiting cut = new Waiting(request, reply);
        waiting.add(cut);
        afterTimeout(request, () -> waiting.remove(cut));
        taskContext.wake().run();
    }

    /** A leader that has been replaced resumes nothing, and its timeouts may be long. */
    void onLeader(Address controller) {
        if (leader.filter(before -> !before.equals(controller)).isPresent()) {
            endAttempts(_ -> true);
        }
        leader = Optional.of(controller);
    }

    Response resume(Request.Resume request) {
        return end(request.attempt()) ? new Response.Ready() : new Response.Declined("its pause ran out");
    }

    boolean isPaused(RangeTask range) {
        return isStopped(range)
                || (!pauses.isEmpty() && pauses.values().stream().anyMatch(epochs -> epochs.contains(range.epoch())));
    }

    Optional<Wait> waitOf(RangeTask range) {
        return isPaused(range) ? Optional.of(isStopped(range) ? Wait.STOP : Wait.SAVEPOINT) : Optional.empty();
    }

    /** Makes the cuts whose ranges have come far enough. */
    void takeDue() {
        if (waiting.isEmpty()) {
            return;
        }
        for (Waiting cut : List.copyOf(waiting)) {
            if (cut.request().stop().map(this::isToldOf).orElse(true)
                    && cut.request().ranges().stream().allMatch(this::isReached)
                    && (!cut.request().flushesTurns() || haveFlushed(cut.request()))
                    && isSettled(cut.request())) {
                waiting.remove(cut);
                take(cut.request(), cut.reply());
            }
        }
    }

    private boolean isStopped(RangeTask range) {
        return isOfStoppedStage.test(range.range().partition());
    }

    private boolean isToldOf(Stop wanted) {
        return stop.filter(it -> it.includes(wanted)).isPresent();
    }

    private boolean isReached(Request.Reach reach) {
        return checkpointOf(reach)
                .filter(checkpoint -> checkpoint.offset() >= reach.offset())
                .isPresent();
    }

    /** Records that wait for their turns would wait for ever behind a stopped stage. */
    private boolean haveFlushed(Request.Cut request) {
        boolean have = true;
        for (Request.Reach reach : request.ranges()) {
            RangeTask range = Objects.requireNonNull(ranges.get(reach.epoch()));
            have &= isPaused(range)
                    || range.whileOpen()
                            .filter(open -> open.turnOrder().flush())
                            .isPresent();
        }
        return have;
    }

    /** Whether the ranges have done, or found out, what the cut asks about their held records. */
    private boolean isSettled(Request.Cut request) {
        Set<Holding> found = holdingsOf(request);
        return !found.contains(Holding.UNKNOWN)
                && !(found.contains(Holding.SOME) && request.held().equals(Optional.of(HeldCheck.AWAIT)));
    }

    private Set<Holding> holdingsOf(Request.Cut request) {
        if (request.held().isEmpty()) {
            return Set.of();
        }
        return request.ranges().stream()
                .map(reach -> Optional.ofNullable(ranges.get(reach.epoch()))
                        .flatMap(RangeTask::whileOpen)
                        .map(open -> open.marks().holding())
                        .orElse(Holding.UNKNOWN))
                .collect(Collectors.toSet());
    }

    private void take(Request.Cut request, Consumer<Response> reply) {
        if (ended.contains(request.attempt())) {
            reply.accept(new Response.Declined("its pause ran out"));
            return;
        }
        if (request.pause()) {
            Set<Epoch> paused = pauses.computeIfAbsent(request.attempt(), _ -> new HashSet<>());
            request.ranges().forEach(reach -> paused.add(reach.epoch()));
            afterTimeout(request, () -> end(request.attempt()));
        }
        boolean holdsRecords = holdingsOf(request).contains(Holding.SOME);
        Committer committer = taskContext.committer();
        committer.afterNextCommit(() -> {
            // Only one commit is in flight at a time, so just now the last that was sealed is the last that counts.
            List<Checkpoint> parts = request.ranges().stream()
                    .flatMap(reach -> checkpointOf(reach).stream())
                    .toList();
            // The term stops following the outputs that a range had inherited, once that range is retired.
            committer
                    .outputs()
                    .whenPublished(() -> reply.accept(
                            parts.size() == request.ranges().size()
                                            && parts.stream().allMatch(part -> ranges.containsKey(part.epoch()))
                                    ? new Response.Parts(parts, holdsRecords)
                                    : new Response.Declined("a range has moved on")));
        });
        committer.restateNow();
    }

    /** With no way back, which means nothing to another job. */
    private Optional<Checkpoint> checkpointOf(Request.Reach reach) {
        return Optional.ofNullable(ranges.get(reach.epoch()))
                .flatMap(RangeTask::restate)
                .map(part -> part.withLineage(part.layers(), part.spans()));
    }

    /** This is always safe, since an attempt counts only if its pauses are found to have held. */
    private void endAttempts(LongPredicate which) {
        Stream.concat(
                        pauses.keySet().stream(),
                        waiting.stream().map(cut -> cut.request().attempt()))
                .filter(which::test)
                .toList()
                .forEach(this::end);
    }

    /** Returns whether the attempt's pause had held until now. */
    private boolean end(long attempt) {
        if (ended.add(attempt) && ended.size() > REMEMBERED_ATTEMPTS) {
            ended.removeFirst();
        }
        taskContext.wake().run();
        return pauses.remove(attempt) != null;
    }

    private void afterTimeout(Request.Cut request, Runnable action) {
        taskContext.termContext().ports().loop().schedule(Duration.ofMillis(request.timeoutMillis()), action);
    }
}
