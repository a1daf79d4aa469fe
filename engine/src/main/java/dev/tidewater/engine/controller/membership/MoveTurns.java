package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlEvent.Move;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.TurnSchedule.Transfer;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.RangeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the old owners in a rescale release their ranges a few at a time, by a {@link TurnSchedule}. The plan has made every new epoch
 * already, and an owner that works on until its turn is like one that hears of the plan late.
 *
 * <p>Nothing is logged. Workers keep the time themselves, and a new leader knows of no turns, which means "now".
 * See journal/decisions/moves-in-turns.md.
 */
public final class MoveTurns {
    private static final Logger LOG = LoggerFactory.getLogger(MoveTurns.class);

    /** A range that is further behind needs its new owner at once. */
    private static final long MAX_LAG = 4096;

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker roster;
    private final Map<Integer, Long> dueNanosByPartition = new TreeMap<>();

    MoveTurns(LeaderContext context, HeartbeatTracker roster) {
        this.context = context;
        this.state = context.state();
        this.roster = roster;
    }

    /** The epochs that still process a current epoch's keys because its turn has not come. Empty once it has. */
    public List<EpochState> workingFor(EpochState tenure) {
        if (millisUntilTurnOf(tenure.range()) == 0 || tenure.standsAlone()) {
            return List.of();
        }
        List<EpochState> earlier =
                tenure.predecessors().stream().map(state::tenure).toList();
        return earlier.stream().anyMatch(EpochState::isClosed) ? List.of() : earlier;
    }

    long millisUntilTurnOf(Range range) {
        Long dueNanos = dueNanosByPartition.get(range.partition());
        return dueNanos == null ? 0 : TimeUnit.NANOSECONDS.toMillis(Math.max(0, dueNanos - context.nanos()));
    }

    /** Sees an event before it is applied, and returns the partitions whose turns it has called off. */
    List<Integer> onEvent(ControlEvent event) {
        dueNanosByPartition.values().removeIf(dueNanos -> dueNanos <= context.nanos());
        if (event instanceof ControlEvent.Planned planned) {
            return onPlanned(planned);
        }
        List<Integer> calledOff = isRoutine(event) ? List.of() : List.copyOf(dueNanosByPartition.keySet());
        if (!calledOff.isEmpty()) {
            LOG.info(
                    "{} partitions change hands before their turns, because of a decision: {}",
                    calledOff.size(),
                    event.getClass().getSimpleName());
        }
        calledOff.forEach(dueNanosByPartition::remove);
        return calledOff;
    }

    /** Any other event may change what an epoch is to do, and counts on those with successors having stopped. */
    private static boolean isRoutine(ControlEvent event) {
        return event instanceof ControlEvent.Adopted
                || event instanceof ControlEvent.Closed
                || event instanceof ControlEvent.OfOutputs
                || event instanceof ControlEvent.ProbesPassed
                || event instanceof ControlEvent.StoreMarked
                || event instanceof ControlEvent.Retired
                || event instanceof ControlEvent.Concluded
                || event instanceof ControlEvent.Admitted
                || event instanceof ControlEvent.TermEnded
                || event instanceof ControlEvent.Advanced
                || event instanceof ControlEvent.FallbackMoved
                || event instanceof ControlEvent.Restated;
    }

    /** Only a change of size takes turns. Other plans answer a failure, a sick worker or an overload. */
    private List<Integer> onPlanned(ControlEvent.Planned planned) {
        Map<Integer, List<Move>> moves = planned.moves().stream()
                .collect(Collectors.groupingBy(move -> move.range().partition(), TreeMap::new, Collectors.toList()));
        List<Integer> calledOff =
                moves.keySet().stream().filter(dueNanosByPartition::containsKey).toList();
        calledOff.forEach(dueNanosByPartition::remove);
        if (planned.plan().wantedWorkers() != state.plan().wantedWorkers() && canGain()) {
            List<Transfer> transfers = new ArrayList<>();
            moves.forEach((partition, itsMoves) -> {
                boolean canWait = state.currentIn(Range.whole(partition)).allMatch(this::isAtEase);
                itsMoves.forEach(move -> addTransfers(move, canWait, transfers));
            });
            TurnSchedule.delaysOf(transfers, context.settings().briefBytesPerSecond())
                    .forEach((partition, delay) ->
                            dueNanosByPartition.put(partition, context.nanos() + delay.toNanos()));
        }
        return calledOff;
    }

    /** Not if an operator has made the copy so slow that hardly one piece of briefs would come in a turn. */
    private boolean canGain() {
        return state.layout().has(Feature.MOVES_IN_TURNS)
                && context.settings().briefBytesPerSecond()
                        >= context.settings().transferChunkBytes();
    }

    private void addTransfers(Move move, boolean canWait, List<Transfer> out) {
        state.currentIn(move.range())
                .filter(tenure -> !tenure.owner().equals(move.owner()))
                .forEach(tenure -> {
                    long bytes = roster.statusOf(tenure).map(RangeStatus::bytes).orElse(0L);
                    double width = tenure.range()
                            .slice()
                            .intersect(move.range().slice())
                            .width();
                    long moved = (long) (bytes * width / tenure.range().slice().width());
                    out.add(new Transfer(move.range().partition(), tenure.owner(), move.owner(), moved, canWait));
                });
    }

    private boolean isAtEase(EpochState tenure) {
        return roster.isResponsive(tenure.owner())
                && roster.hasLanded(tenure)
                && roster.statusOf(tenure)
                        .filter(status -> status.problem().isEmpty() && status.lag() <= MAX_LAG)
                        .isPresent();
    }
}
