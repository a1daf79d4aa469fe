package dev.tidewater.node.console;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Observation;
import dev.tidewater.engine.protocol.PastPlan;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Vitals;
import dev.tidewater.engine.protocol.problem.JobProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.node.document.Health;
import dev.tidewater.node.document.KeyPath;
import dev.tidewater.node.document.StageProgress;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * The answer to {@code GET /v1/scene}: all that the console shows of one moment. {@link Observation} explains the figures.
 *
 * @param version of Tidewater, on the node that answered
 * @param graph in the order of the stages
 * @param problems the reasons why the status says that the job is not healthy
 * @param seconds only the last few; {@link Trends} has the rest
 */
public record Scene(
        long nowMillis,
        String job,
        String version,
        String controller,
        boolean running,
        int wantedWorkers,
        JobStatus.Capacity capacity,
        List<String> problems,
        JobStatus.Plan plan,
        List<PastPlan> history,
        List<StageProgress> stages,
        List<GraphNode> graph,
        List<Worker> workers,
        List<Range> unowned,
        List<HotKey> hotKeys,
        List<Reject> rejects,
        List<Observation.Sample> seconds) {

    /** The answer to {@code GET /v1/trends}. */
    public record Trends(List<Observation.Sample> seconds, List<Observation.Sample> minutes) {}

    /** @param heldRanges those that are blocked or stalled */
    public record GraphNode(String name, List<String> senders, long heldRanges, Optional<Observation.StagePace> pace) {}

    public record Worker(
            String id,
            String role,
            String stance,
            long eventsPerSecond,
            long behindMillis,
            long p99Millis,
            List<Range> ranges) {}

    /**
     * @param problem why it is blocked or stalled
     * @param move present if the latest plan moved it
     */
    public record Range(
            String range,
            long epoch,
            String phase,
            long eventsPerSecond,
            long lag,
            long bytes,
            Optional<String> problem,
            Optional<String> problemCode,
            Optional<Move> move) {}

    public record Move(String from, long bytes, long bytesLanded) {}

    /** @param path where to read it; absent if it is empty or may have been cut short */
    public record Key(String text, Optional<String> path) {
        static Key of(byte[] key) {
            boolean cut = key.length >= Vitals.MAX_KEY_BYTES;
            return new Key(
                    Vitals.textOf(key), cut || key.length == 0 ? Optional.empty() : Optional.of(KeyPath.of(key)));
        }
    }

    public record HotKey(Key key, String range, long eventsPerSecond) {}

    public record Reject(long wallMillis, Key key, String range, long offset, String reason) {}

    static Scene of(Observation seen) {
        JobStatus status = seen.status();
        Map<Term, Observation.Pace> paces = seen.paces().stream().collect(toMap(Observation.Pace::term, it -> it));
        Map<Epoch, Move> moves = seen.moves().stream()
                .collect(toMap(Observation.Move::epoch, it -> new Move(it.from(), it.bytes(), it.bytesLanded())));
        return new Scene(
                seen.wallMillis(),
                status.job(),
                Version.OF_THIS_NODE,
                status.controller().text(),
                status.running(),
                status.wantedWorkers(),
                status.capacity(),
                Health.of(status).reasons(),
                status.plan(),
                status.history(),
                StageProgress.of(status, seen.wallMillis()),
                graphOf(seen),
                status.workers().stream()
                        .map(worker -> workerOf(worker, paces, moves))
                        .toList(),
                status.unowned().stream()
                        .map(range -> rangeOf(range, Optional.empty()))
                        .toList(),
                seen.hotKeys().stream()
                        .map(hot -> new HotKey(Key.of(hot.key()), hot.range().toString(), hot.eventsPerSecond()))
                        .toList(),
                seen.rejects().stream().map(Scene::rejectOf).toList(),
                seen.seconds());
    }

    private static List<GraphNode> graphOf(Observation seen) {
        List<RangeStatus> held = seen.status().ranges().stream()
                .filter(range -> range.problem().isPresent() || range.isStalled())
                .toList();
        return seen.status().stages().stream()
                .map(stage -> new GraphNode(
                        stage.name(),
                        stage.senders(),
                        held.stream().filter(range -> stage.has(range.range())).count(),
                        seen.stages().stream()
                                .filter(pace -> pace.stage().equals(stage.name()))
                                .findFirst()))
                .toList();
    }

    private static Worker workerOf(JobStatus.Worker worker, Map<Term, Observation.Pace> paces, Map<Epoch, Move> moves) {
        Observation.Pace pace = paces.getOrDefault(worker.term(), new Observation.Pace(worker.term(), 0, -1, -1));
        return new Worker(
                worker.info().id(),
                worker.role().name().toLowerCase(Locale.ROOT),
                worker.stance().name().toLowerCase(Locale.ROOT),
                pace.eventsPerSecond(),
                pace.behindMillis(),
                pace.p99Millis(),
                worker.ranges().stream()
                        .map(range -> rangeOf(range, Optional.ofNullable(moves.get(range.epoch()))))
                        .toList());
    }

    private static Range rangeOf(RangeStatus status, Optional<Move> move) {
        Optional<Problem> problem = status.problem()
                .or(() -> status.waitsFor()
                        .filter(_ -> status.isStalled())
                        .map(wait ->
                                JobProblem.RANGES_STALLED.of(status.range(), "stalled, waiting for " + wait.words())));
        return new Range(
                status.range().toString(),
                status.epoch().number(),
                status.phase().name().toLowerCase(Locale.ROOT),
                status.eventsPerSecond(),
                status.lag(),
                Math.max(status.bytes(), move.map(Move::bytes).orElse(0L)),
                problem.map(Problem::text),
                problem.map(Problem::code),
                move);
    }

    private static Reject rejectOf(Vitals.Reject reject) {
        return new Reject(
                reject.wallMillis(), Key.of(reject.key()), reject.range().toString(), reject.offset(), reject.reason());
    }
}
