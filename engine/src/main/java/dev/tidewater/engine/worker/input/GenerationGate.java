package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Holds back the sources of one generation until the earlier ones have caught up with them. See {@code verify/model/growth.pml}.
 *
 * <p>A producer that learns of new partitions sends a key's next record to another source. If it had waited for the acknowledgement of the
 * last one, that is before the end of the earlier source at any later time. So the gate notes how far its own sources go, <em>then</em> asks
 * where the earlier ones end, and opens that far once those have had their turns up to there. The ends are confirmed ones, since a deposed
 * leader would leave out the very record that matters.
 *
 * <p>The earlier sources get there with their next round of reads. To read them at once would bring more records for the gates of other ranges,
 * and so more questions and reads without end.
 *
 * <p>Once an operator has said that no producer uses an earlier number, the next ends are the last that matter, and the gate then opens for good.
 */
final class GenerationGate {
    /** Under a backlog, more would only cost questions. */
    private static final int MAX_CLEARANCES = 4;

    /** Its own sources may go up to the first offsets, once the earlier ones have come to their partitions' ends. */
    private record Clearance(long[] ownEnds, List<Long> earlierEnds) {}

    private final List<SourceQueue> own;
    private final List<SourceQueue> earlier;
    private final InputFetcher fetcher;
    private final Backoff backoff;
    private final Deque<Clearance> clearances = new ArrayDeque<>();

    /** What the last question was for. */
    private long[] askedFor;

    private boolean asking;
    private boolean closed;

    GenerationGate(List<SourceQueue> own, List<SourceQueue> earlier, InputFetcher fetcher, Loop loop) {
        this.own = own;
        this.earlier = earlier;
        this.fetcher = fetcher;
        this.backoff = new Backoff(loop);
        shut();
    }

    /** Takes back what it has cleared, since the earlier sources begin again from their positions. */
    void shut() {
        own.forEach(source -> source.queue.clearedUntil = 0);
        askedFor = new long[own.size()];
    }

    List<SourceQueue> sources() {
        return own;
    }

    /** Opens as far as it can, and asks about what is left. */
    void advance() {
        while (!clearances.isEmpty() && isMet(clearances.getFirst())) {
            long[] ends = clearances.removeFirst().ownEnds();
            for (int i = 0; i < ends.length; i++) {
                own.get(i).queue.clearedUntil = ends[i];
            }
        }
        if (!asking && clearances.size() < MAX_CLEARANCES && hasUnaskedRecords()) {
            asking = true;
            ask();
        }
    }

    void close() {
        closed = true;
    }

    Optional<Problem> problem() {
        String topic = own.getFirst().queue.topic();
        return backoff.problem()
                .map(why -> InputProblem.INPUT_UNAVAILABLE.of(
                        topic,
                        "records of topic " + topic
                                + " wait until the brokers confirm where their keys' earlier partitions end: " + why
                                + ". Check the brokers, and that this worker can reach them all"));
    }

    private boolean isMet(Clearance clearance) {
        for (int i = 0; i < earlier.size(); i++) {
            if (earlier.get(i).orderedUntil() < clearance.earlierEnds().get(i)) {
                return false;
            }
        }
        return true;
    }

    private boolean hasUnaskedRecords() {
        for (int i = 0; i < askedFor.length; i++) {
            if (own.get(i).hasRecordsBeyond(askedFor[i])) {
                return true;
            }
        }
        return false;
    }

    private void ask() {
        if (closed) {
            return;
        }
        SourceQueue first = own.getFirst();
        boolean isLast = fetcher.inputOf(first.queue.partition()).haveAllProducersReached(first.source.generation());
        long[] ownEnds = new long[own.size()];
        Arrays.setAll(ownEnds, i -> isLast ? Long.MAX_VALUE : own.get(i).queue.seenEnd());
        askedFor = ownEnds;
        fetcher.confirmEnds(earlier, result -> {
            switch (result) {
                case Result.Ok<List<Long>>(List<Long> ends) -> {
                    backoff.succeeded();
                    asking = false;
                    clearances.add(new Clearance(ownEnds, ends));
                }
                case Result.Failed<List<Long>> failed -> backoff.retry(failed.detail(), this::ask);
            }
        });
    }
}
