package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.AllOf;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.TimeProblem;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.Turn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One attempt to bring a job's sources to the same turn, so that the cut which follows finds no record that waits for its turn before a
 * broadcast lookup. See {@code verify/model/lastturn.pml}.
 *
 * <p>For example, partition 0 has sent a record that sees a price of 12:00:05, and partition 1 has come only to 12:00:03. Partition 0 then
 * takes nothing that sees a later price, while partition 1 reads on to 12:00:05. The record goes on in its turn, and the job can be cut.
 *
 * <p>The first round finds the highest turn that any range has given. The second ends when every range behind a {@code keyBy} has passed it.
 * Both are rehearsed without a limit, so a job that has a partition far behind is not held up. The limit lapses unless it is renewed, and a move loses it.
 */
public final class CommonTurn {
    /** What is to follow. */
    public enum Purpose {
        /** Joins may keep events in their state. So may lookups, if the turn is out of reach. */
        SAVEPOINT,

        /** Joins finish their events first. Lookups must too, so it waits even for a partition that is blocked. */
        DRAIN
    }

    private static final int RENEWALS_PER_TIMEOUT = 4;

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final Duration timeout;
    private final Purpose purpose;

    /** Those that may hold records, and all that lead to them. */
    private final List<Integer> stages;

    private final Set<Address> limitedWorkers = new LinkedHashSet<>();
    private List<Integer> limited = List.of();
    private long attempt;
    private Turn turn = Turn.NONE;

    /** @param timeout for one round, and for each step of the cut that follows */
    public CommonTurn(LeaderContext context, HeartbeatTracker heartbeats, Duration timeout, Purpose purpose) {
        this.purpose = purpose;
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.timeout = timeout;
        this.stages = numbersOf(stage -> leadsTo(stage, this::takesTurns));
    }

    /**
     * Answers at once if there is nothing to do, or if a savepoint would have to wait for an operator. After a success the sources stay at that turn until
     * {@link #release}.
     *
     * @param then is given the reason for a failure
     */
    public void reach(Consumer<Optional<String>> then) {
        if (stages.isEmpty()
                || !state.layout().has(Feature.COMMON_TURN)
                || (purpose == Purpose.SAVEPOINT && statuses().anyMatch(CommonTurn::needsAnOperator))) {
            then.accept(Optional.empty());
            return;
        }
        Consumer<String> fail = why -> {
            release();
            then.accept(Optional.of(why));
        };
        findAndPass(fail, () -> {
            limited = numbersOf(
                    stage -> !stage.isInternal() && leadsTo(stage, this::takesTurns) && !feedsAJoinsTable(stage));
            findAndPass(fail, () -> {
                renew(RENEWALS_PER_TIMEOUT * context.job().stages().size());
                then.accept(Optional.empty());
            });
        });
    }

    public void release() {
        limitedWorkers.forEach(
                worker -> context.ask(worker, new Request.Resume(attempt), Response.Ready.class, _ -> {}));
        limitedWorkers.clear();
    }

    /** Whether some source cannot read, or has more to read than it gets through in a round. */
    boolean isASourceFarBehind() {
        return statuses()
                .filter(status -> !context.job()
                        .stages()
                        .get(state.layout().stageOf(status.range().partition()))
                        .isInternal())
                .anyMatch(source -> source.reading() != RangeStatus.Reading.WELL
                        || source.lag() > source.eventsPerSecond() * timeout.toMillis() / 1_000);
    }

    /** For the control log. It is empty unless the sources are being kept at a turn. */
    Optional<Stop.Limit> limit() {
        return limitedWorkers.isEmpty() ? Optional.empty() : Optional.of(new Stop.Limit(limited, turn.dueMillis()));
    }

    /** Whether a source has gone beyond the turn after all. */
    public boolean isExceededBy(Checkpoint part) {
        return limited.contains(state.layout().stageOf(part.range().partition()))
                && part.broadcastPast()
                        .flatMap(BroadcastPast::turns)
                        .map(turns -> turns.reached().highest())
                        .filter(given -> given.seesMoreThan(turn))
                        .isPresent();
    }

    /** The cut may take a timeout for each stage, but a leader that dies must stop the job for only one. */
    private void renew(int timesLeft) {
        if (limitedWorkers.isEmpty()) {
            return;
        }
        limitedWorkers.forEach(
                worker -> context.ask(worker, new Request.RenewLimit(attempt), Response.Ready.class, _ -> {}));
        if (timesLeft > 0) {
            context.ports().loop().schedule(timeout.dividedBy(RENEWALS_PER_TIMEOUT), () -> renew(timesLeft - 1));
        }
    }

    private void findAndPass(Consumer<String> fail, Runnable next) {
        attempt = context.ports().random().nextLong();
        round(Turn.NONE, fail, highest -> {
            turn = highest;
            round(highest, fail, _ -> next.run());
        });
    }

    private void round(Turn last, Consumer<String> fail, Consumer<Turn> next) {
        Map<Term, List<Epoch>> byOwner = new TreeMap<>();
        for (EpochState current : epochs().toList()) {
            if (!heartbeats.isAlive(current.owner())) {
                fail.accept(current.range() + " has no owner");
                return;
            }
            byOwner.computeIfAbsent(current.owner(), _ -> new ArrayList<>()).add(current.epoch());
        }
        if (byOwner.isEmpty()) {
            fail.accept("no range has an owner");
            return;
        }
        AllOf<Response.TurnReached> answers = new AllOf<>(byOwner.size(), result -> {
            switch (result) {
                case Result.Failed<List<Response.TurnReached>> failed -> fail.accept(explain(failed.detail()));
                case Result.Ok<List<Response.TurnReached>>(List<Response.TurnReached> all) ->
                    next.accept(all.stream().map(Response.TurnReached::highest).reduce(Turn.NONE, Turn::raisedTo));
            }
        });
        int part = 0;
        for (Map.Entry<Term, List<Epoch>> share : byOwner.entrySet()) {
            Address owner = state.member(share.getKey()).address();
            if (!limited.isEmpty()) {
                limitedWorkers.add(owner);
            }
            context.ask(
                    owner,
                    new Request.ReachTurn(attempt, share.getValue(), last, limited, timeout.toMillis()),
                    Response.TurnReached.class,
                    timeout,
                    answers.part(part++));
        }
    }

    private String explain(String failure) {
        return "its partitions have yet to come to the same version of the broadcast tables ("
                + statuses()
                        .flatMap(range -> range.problem().stream())
                        .filter(problem -> problem.is(TimeProblem.LOOKUP_WAITING))
                        .map(Problem::text)
                        .findFirst()
                        .orElse(failure)
                + ")"
                + (statuses().anyMatch(CommonTurn::needsAnOperator)
                        ? ". A range is blocked or has lost input, so first mend the job with the graph that it has"
                        : "");
    }

    private static boolean needsAnOperator(RangeStatus range) {
        return range.blockedOn().isPresent()
                || range.reading().isTrimmed()
                || range.reading() == RangeStatus.Reading.TRUNCATED;
    }

    private Stream<EpochState> epochs() {
        return stages.stream()
                .flatMap(stage -> state.layout().partitionsOf(stage).boxed())
                .flatMap(partition -> state.currentIn(Range.whole(partition)));
    }

    private Stream<RangeStatus> statuses() {
        return epochs().flatMap(current -> heartbeats.statusOf(current).stream());
    }

    private boolean takesTurns(Stage<?, ?> stage) {
        return state.layout()
                .inputs()
                .get(state.layout().numberOf(stage.name()))
                .state()
                .takesTurns();
    }

    /** A join finishes its events only when its table has come past them, so that must work on if the cut waits for them. */
    private boolean feedsAJoinsTable(Stage<?, ?> source) {
        return context.job().stages().stream()
                .filter(stage -> purpose == Purpose.DRAIN || leadsTo(stage, this::takesTurns))
                .flatMap(stage -> Optional.ofNullable(stage.tableLookup()).stream())
                .filter(lookup -> !lookup.sides().sharesKeyOrder() || lookup.joinsSpellingsOfOneKey())
                .anyMatch(lookup ->
                        leadsTo(source, stage -> lookup.sides().table().contains(stage.name())));
    }

    private boolean leadsTo(Stage<?, ?> stage, Predicate<Stage<?, ?>> isGoal) {
        Job job = context.job();
        return isGoal.test(stage)
                || job.stages().stream().anyMatch(next -> job.sendersTo(next).contains(stage) && leadsTo(next, isGoal));
    }

    private List<Integer> numbersOf(Predicate<Stage<?, ?>> which) {
        List<Stage<?, ?>> all = context.job().stages();
        return IntStream.range(0, all.size())
                .filter(number -> which.test(all.get(number)))
                .boxed()
                .toList();
    }
}
