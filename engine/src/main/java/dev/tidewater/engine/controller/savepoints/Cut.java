package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.HeldCheck;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to collect a checkpoint of every range, such that together they are a state that the job could be in.
 *
 * <p>Ranges of one stage exchange nothing, so any checkpoints of them will do, and nothing is paused. Between stages
 * there are records in flight, and the cut is made where there are none: a stage that feeds another stays paused from its
 * cut on, and the next is cut once it has read its input to the end. The attempt counts only if every pause is found
 * afterwards to have held, so no timeout can make a cut inconsistent.
 *
 * <p>A job that is being stopped needs no pauses. Its stages are stopped one by one, each when it has read all that the earlier
 * ones have sent.
 */
public final class Cut {
    private static final Logger LOG = LoggerFactory.getLogger(Cut.class);

    /** One stage's turn in a cut: it reads what was sent to it, commits, and publishes its outputs. */
    public record Visit(int stage, Optional<HeldCheck> held, boolean flushesTurns) {
        public Visit(int stage, Optional<HeldCheck> held) {
            this(stage, held, false);
        }

        public Visit flushingTurns() {
            return new Visit(stage, held, true);
        }

        public static Visit plain(int stage) {
            return new Visit(stage, Optional.empty());
        }
    }

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final boolean mayPause;
    private final Optional<Stop> stop;
    private final Duration timeout;
    private final Consumer<Result<List<Checkpoint>>> then;
    private final long attempt;
    private final long startedNanos;
    private final List<Checkpoint> parts = new ArrayList<>();
    private final List<Epoch> paused = new ArrayList<>();
    private final Set<Address> pausedWorkers = new LinkedHashSet<>();
    private boolean over;

    private Cut(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            boolean mayPause,
            Optional<Stop> stop,
            Duration timeout,
            Consumer<Result<List<Checkpoint>>> then) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.mayPause = mayPause;
        this.stop = stop;
        this.timeout = timeout;
        this.then = then;
        this.startedNanos = context.nanos();
        this.attempt = context.ports().random().nextLong();
    }

    static void make(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Duration timeout,
            Consumer<Result<List<Checkpoint>>> then) {
        new Cut(context, heartbeats, true, Optional.empty(), timeout, then)
                .visit(firstStages(context.job().stages().size()));
    }

    /** Goes through the same steps and pauses nothing, to learn whether the later stages would drain in time. */
    static void rehearse(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Duration timeout,
            Consumer<Result<List<Checkpoint>>> then) {
        rehearse(firstStages(context.job().stages().size()), context, heartbeats, timeout, then);
    }

    /** The same with these visits. It can fail as {@link #stepOf} does. */
    public static void rehearse(
            List<Visit> visits,
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Duration timeout,
            Consumer<Result<List<Checkpoint>>> then) {
        new Cut(context, heartbeats, false, Optional.empty(), timeout, then).visit(visits);
    }

    /** Cuts the stages that have been stopped, and has the next one, if there is one, read its input to the end. */
    static void upTo(
            Stop stop,
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Duration timeout,
            Consumer<Result<List<Checkpoint>>> then) {
        new Cut(context, heartbeats, false, Optional.of(stop), timeout, then)
                .visit(firstStages(
                        Math.min(stop.stages() + 1, context.job().stages().size())));
    }

    /** As {@link #upTo}, for a caller that chooses the stages. It fails as {@code REFUSED}, with a stage's name, if that reports held records. */
    public static void stepOf(
            Stop stop,
            List<Visit> visits,
            LeaderContext context,
            HeartbeatTracker heartbeats,
            Duration timeout,
            Consumer<Result<List<Checkpoint>>> then) {
        new Cut(context, heartbeats, false, Optional.of(stop), timeout, then).visit(visits);
    }

    private static List<Visit> firstStages(int count) {
        return IntStream.range(0, count).mapToObj(Visit::plain).toList();
    }

    private void visit(List<Visit> visits) {
        if (visits.isEmpty()) {
            this.<Address, Response.Ready>askEach(List.copyOf(pausedWorkers), this::resume, _ -> finish());
            return;
        }
        int index = visits.getFirst().stage();
        Stage<?, ?> stage = context.job().stages().get(index);
        List<Integer> partitions = state.layout().partitionsOf(index).boxed().toList();
        boolean pause = mayPause && stage.outputs().stream().anyMatch(Output::isInternal);
        this.<Integer, Long>askEach(
                partitions,
                (partition, answer) -> {
                    if (stage.isInternal()) {
                        context.ports()
                                .log()
                                .extent(
                                        state.layout().source(partition),
                                        extent -> answer.accept(extent.map(Log.Extent::end)));
                    } else {
                        answer.accept(Result.ok(0L));
                    }
                },
                ends -> cutAt(
                        visits.getFirst(), partitions, ends, pause, () -> visit(visits.subList(1, visits.size()))));
    }

    private void cutAt(Visit visit, List<Integer> partitions, List<Long> ends, boolean pause, Runnable next) {
        Map<Term, List<Request.Reach>> reaches = new TreeMap<>();
        for (int i = 0; i < partitions.size(); i++) {
            for (EpochState epochState :
                    state.currentIn(Range.whole(partitions.get(i))).toList()) {
                if (!heartbeats.isAlive(epochState.owner())) {
                    fail(epochState.range() + " has no owner");
                    return;
                }
                reaches.computeIfAbsent(epochState.owner(), _ -> new ArrayList<>())
                        .add(new Request.Reach(epochState.epoch(), ends.get(i)));
                if (pause) {
                    paused.add(epochState.epoch());
                }
            }
        }
        this.<Map.Entry<Term, List<Request.Reach>>, Response.Parts>askEach(
                List.copyOf(reaches.entrySet()),
                (share, answer) -> {
                    Address owner = state.member(share.getKey()).address();
                    String id = state.member(share.getKey()).id();
                    if (pause) {
                        pausedWorkers.add(owner);
                    }
                    context.ask(
                            owner,
                            new Request.Cut(
                                    attempt,
                                    share.getValue(),
                                    pause,
                                    timeout.toMillis(),
                                    stop,
                                    visit.held(),
                                    visit.flushesTurns()),
                            Response.Parts.class,
                            timeout,
                            result -> answer.accept(
                                    result instanceof Result.Failed<Response.Parts> failed
                                            ? Result.failed(
                                                    failed.fault(),
                                                    explain(id, share.getKey(), share.getValue(), failed.detail()))
                                            : result));
                },
                answers -> {
                    if (answers.stream().anyMatch(Response.Parts::holdsRecords)) {
                        fail(
                                Result.Fault.REFUSED,
                                context.job().stages().get(visit.stage()).name());
                        return;
                    }
                    answers.forEach(answer -> parts.addAll(answer.checkpoints()));
                    next.run();
                });
    }

    /** A worker answers only once its ranges have come far enough and their outputs are published, so its report has the cause. */
    private String explain(String id, Term owner, List<Request.Reach> reaches, String failure) {
        Optional<String> cause = heartbeats
                .reportOf(owner)
                .filter(_ -> heartbeats.isResponsive(owner))
                .flatMap(report -> Stream.concat(
                                report.problems().stream().map(problem -> "it " + problem.text()),
                                report.ranges().stream().flatMap(range -> shortfallOf(range, reaches).stream()))
                        .findFirst());
        return id + " gave no checkpoints: " + cause.orElse(failure);
    }

    private static Optional<String> shortfallOf(RangeStatus range, List<Request.Reach> reaches) {
        if (reaches.stream()
                .noneMatch(reach -> reach.epoch().equals(range.epoch()) && range.offset() < reach.offset())) {
            return Optional.empty();
        }
        return range.problem()
                .map(Problem::text)
                .or(() -> range.waitsFor().map(wait -> "it waits for " + wait.words()))
                .map(why -> range.range() + " is behind (" + why + ")");
    }

    private void resume(Address worker, Consumer<Result<Response.Ready>> answer) {
        pausedWorkers.remove(worker);
        context.ask(worker, new Request.Resume(attempt), Response.Ready.class, answer);
    }

    /** A pause binds only its own epoch: a successor would have gone on sending. */
    private void finish() {
        if (paused.stream().allMatch(state::isCurrent)) {
            if (!paused.isEmpty()) {
                LOG.info(
                        "Paused {} ranges for {} ms, to cut between stages",
                        paused.size(),
                        (context.nanos() - startedNanos) / 1_000_000);
            }
            over = true;
            then.accept(Result.ok(parts.stream()
                    .sorted(Comparator.comparing(Checkpoint::range))
                    .toList()));
        } else {
            fail("a range moved while it was paused");
        }
    }

    private void fail(String why) {
        fail(Result.Fault.UNAVAILABLE, why);
    }

    private void fail(Result.Fault fault, String why) {
        over = true;
        List.copyOf(pausedWorkers).forEach(worker -> resume(worker, _ -> {}));
        then.accept(Result.failed(fault, why));
    }

    /** The first failure ends the attempt. */
    private <Q, A> void askEach(List<Q> questions, BiConsumer<Q, Consumer<Result<A>>> ask, Consumer<List<A>> next) {
        if (questions.isEmpty()) {
            next.accept(List.of());
        }
        TreeMap<Integer, A> answers = new TreeMap<>();
        for (int i = 0; i < questions.size(); i++) {
            int index = i;
            ask.accept(questions.get(i), result -> {
                if (over) {
                    return;
                }
                switch (result) {
                    case Result.Failed<A> failed -> fail(failed.detail());
                    case Result.Ok<A>(A answer) -> {
                        answers.put(index, answer);
                        if (answers.size() == questions.size()) {
                            next.accept(List.copyOf(answers.values()));
                        }
                    }
                }
            });
        }
    }
}
