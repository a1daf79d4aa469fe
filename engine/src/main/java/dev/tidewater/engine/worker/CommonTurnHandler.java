package dev.tidewater.engine.worker;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.worker.broadcast.RangeTurns;
import dev.tidewater.engine.worker.task.RangeProcessor;
import dev.tidewater.engine.worker.task.RangeTask;
import dev.tidewater.engine.worker.task.TaskContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A term's part in bringing the job to one turn, before a savepoint or a change of the graph. It keeps the limit on the term's sources, and
 * answers once the other ranges have passed the turn. Lifting a limit is always safe, since the leader goes by the checkpoints.
 */
final class CommonTurnHandler {
    private record Waiting(Request.ReachTurn request, Consumer<Response> reply) {}

    private final TaskContext taskContext;
    private final Map<Epoch, RangeTask> ranges;
    private Optional<Address> leader = Optional.empty();
    private @Nullable Waiting waiting;

    /** The one whose limit is in force. */
    private Request.@Nullable ReachTurn limiting;

    private long renewals;

    /** A request that comes late must not renew its limit. */
    private Optional<Long> endedAttempt = Optional.empty();

    CommonTurnHandler(TaskContext taskContext, Map<Epoch, RangeTask> ranges) {
        this.taskContext = taskContext;
        this.ranges = ranges;
    }

    /** A leader makes one request at a time, so any other has been abandoned. */
    void serve(Request.ReachTurn request, Consumer<Response> reply) {
        if (endedAttempt.equals(Optional.of(request.attempt())) || isOvertaken(request)) {
            reply.accept(new Response.Declined("the request came late"));
            return;
        }
        Waiting mine = new Waiting(request, reply);
        waiting = mine;
        after(request.timeoutMillis(), () -> waiting = mine.equals(waiting) ? null : waiting);
        limiting = request;
        taskContext.stages().turnLimit().set(request.limited(), request.turn().dueMillis());
        lapseLater(request);
        taskContext.wake().run();
    }

    Response renew(Request.RenewLimit request) {
        if (limiting == null || limiting.attempt() != request.attempt()) {
            return new Response.Declined("its limit ran out");
        }
        lapseLater(limiting);
        return new Response.Ready();
    }

    void update(Message.Assignment assignment) {
        taskContext.stages().turnLimit().onLogged(assignment.stop().flatMap(Stop::limit));
        // A leader that has been replaced lifts nothing.
        if (limiting != null && !leader.equals(Optional.of(assignment.controller()))) {
            end(limiting.attempt());
        }
        leader = Optional.of(assignment.controller());
    }

    void end(long attempt) {
        if (limiting != null && limiting.attempt() == attempt) {
            limiting = null;
            waiting = null;
            endedAttempt = Optional.of(attempt);
            taskContext.stages().turnLimit().lift();
            taskContext.wake().run();
        }
    }

    void answerIfDue() {
        Waiting asked = waiting;
        if (asked == null) {
            return;
        }
        List<RangeProcessor> open = asked.request().epochs().stream()
                .flatMap(epoch -> Optional.ofNullable(ranges.get(epoch)).flatMap(RangeTask::whileOpen).stream())
                .toList();
        List<RangeTurns> turns = open.stream()
                .map(range -> range.tables().turns())
                .filter(Objects::nonNull)
                .toList();
        Turn turn = asked.request().turn();
        if (open.size() < asked.request().epochs().size()) {
            return;
        }
        if (!turn.equals(Turn.NONE) && !turns.stream().allMatch(each -> each.hasPassed(turn))) {
            taskContext.stages().joins().wantProgress();
            return;
        }
        waiting = null;
        asked.reply()
                .accept(new Response.TurnReached(
                        turns.stream().map(RangeTurns::highest).reduce(Turn.NONE, Turn::raisedTo)));
    }

    private void lapseLater(Request.ReachTurn request) {
        long renewal = ++renewals;
        after(request.timeoutMillis(), () -> {
            if (renewal == renewals) {
                end(request.attempt());
            }
        });
    }

    private boolean isOvertaken(Request.ReachTurn request) {
        return limiting != null
                && limiting.attempt() == request.attempt()
                && limiting.turn().dueMillis() > request.turn().dueMillis();
    }

    private void after(long millis, Runnable action) {
        taskContext.termContext().ports().loop().schedule(Duration.ofMillis(millis), action);
    }
}
