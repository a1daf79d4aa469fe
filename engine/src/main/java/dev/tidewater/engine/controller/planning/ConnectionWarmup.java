package dev.tidewater.engine.controller.planning;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.placement.Placement;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a layout's new owners reach their sources and brokers before the flip. On a large network the first packet to an idle
 * peer can take seconds, and after the flip events would wait for it. Nothing depends on this but latency.
 */
final class ConnectionWarmup {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionWarmup.class);

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;

    ConnectionWarmup(LeaderContext context, HeartbeatTracker heartbeats) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
    }

    /** Runs the action once every new owner has answered, or has had its time. */
    void make(List<Placement> layout, Runnable then) {
        Map<Term, List<Range>> gains = new TreeMap<>();
        for (Placement placement : layout) {
            if (state.ownersOf(placement.range()).stream().anyMatch(owner -> !owner.equals(placement.owner()))) {
                gains.computeIfAbsent(placement.owner(), _ -> new ArrayList<>()).add(placement.range());
            }
        }
        if (gains.isEmpty()) {
            then.run();
            return;
        }
        long startNanos = context.nanos();
        List<Result<Response.Ready>> answers = new ArrayList<>();
        gains.forEach((term, ranges) -> context.exchange()
                .call(
                        state.member(term).address(),
                        state.layout().instance(),
                        new Request.Prepare(ranges, sources(term, ranges)),
                        Response.Ready.class,
                        context.settings().introductionTimeout(),
                        answer -> {
                            answers.add(answer);
                            if (answers.size() == gains.size()) {
                                report(answers, startNanos);
                                // The exchange outlives this leader, and the loop that it was given does not.
                                context.ports().loop().schedule(0, then);
                            }
                        }));
    }

    private List<Address> sources(Term newOwner, List<Range> ranges) {
        return ranges.stream()
                .flatMap(range -> state.ownersOf(range).stream())
                .filter(owner -> !owner.equals(newOwner) && heartbeats.isAlive(owner))
                .map(owner -> state.member(owner).address())
                .distinct()
                .toList();
    }

    private void report(List<Result<Response.Ready>> answers, long startNanos) {
        LOG.info(
                "{} of {} new owners had reached their sources and brokers after {} ms",
                answers.stream().filter(Result.Ok.class::isInstance).count(),
                answers.size(),
                (context.nanos() - startNanos) / 1_000_000);
    }
}
