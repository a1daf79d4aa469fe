package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.OutputScopes;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.store.ScatterNotes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Widens the {@link OutputScopes} when a worker or a finisher finds that an output's results need not keep to them. */
public final class ScatteredOutputs {
    private static final Logger LOG = LoggerFactory.getLogger(ScatteredOutputs.class);

    private ScatteredOutputs() {}

    public static void log(LeaderContext context, String topic) {
        ControlState state = context.state();
        if (state.layout().has(Feature.OUTPUT_SCOPES)
                && !state.outputs().scopes().isScattered(topic, state.layout())) {
            LOG.info(
                    "The results in {} are not partitioned like their events, so any worker may write to all of it",
                    topic);
            context.decisions().decide(new ControlEvent.OutputScattered(topic));
        }
    }

    /** A fenced term's scope, once any {@link ScatterNotes} are logged. If the store does not tell soon, it is every partition. */
    static void findScope(LeaderContext context, Term term, Consumer<PartitionSet> then) {
        Ports ports = context.ports();
        ControlState state = context.state();
        String instance = state.layout().instance();
        List<String> topics =
                state.layout().outputs().stream().map(JobTopology.Topic::name).toList();
        Optional<StoreMarker> marker = state.storeMarker();
        Tasks.Task<List<String>> find = () -> {
            List<String> noted = ScatterNotes.find(ports.store(), instance, topics);
            if (marker.isPresent()) {
                marker.get().requireIn(ports.store());
            }
            return noted;
        };
        AtomicBoolean answered = new AtomicBoolean();
        Consumer<PartitionSet> first = scope -> {
            if (!answered.getAndSet(true)) {
                then.accept(scope);
            }
        };
        ports.loop().schedule(context.settings().failureTimeout(), () -> first.accept(PartitionSet.ALL));
        ports.tasks().submit(Tasks.Kind.REMOTE_READ, find, result -> {
            if (result instanceof Result.Ok<List<String>>(List<String> noted)) {
                noted.forEach(topic -> log(context, topic));
                first.accept(state.outputs().scopes().of(term, state.layout()));
            } else {
                first.accept(PartitionSet.ALL);
            }
        });
    }
}
