package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.PartitionSet;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.store.ScatterNotes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the scopes of fenced terms, which may have left {@link ScatterNotes}. One listing of the store serves all the terms that were
 * fenced before it began. See journal/bugs/bug-FL3-failovers-read-every-output.md.
 */
final class ScopeFinder {
    private static final Logger LOG = LoggerFactory.getLogger(ScopeFinder.class);

    /** To ask every partition instead can take a large job far longer than this. */
    private static final int TIMEOUTS_OF_PATIENCE = 10;

    private record Question(Term term, Consumer<PartitionSet> then) {}

    private final LeaderContext context;
    private final ControlState state;
    private final Ports ports;
    private final List<Question> open = new ArrayList<>();
    private boolean isListing;

    ScopeFinder(LeaderContext context) {
        this.context = context;
        this.state = context.state();
        this.ports = context.ports();
    }

    /** The term's fence must be in its journal. If the store stays away, the answer is every partition. */
    void find(Term term, Consumer<PartitionSet> then) {
        Question question = new Question(term, then);
        open.add(question);
        ports.loop().schedule(context.settings().failureTimeout().multipliedBy(TIMEOUTS_OF_PATIENCE), () -> {
            if (open.remove(question)) {
                LOG.warn("The store does not answer, so the failover of term {} asks every output partition", term);
                then.accept(PartitionSet.ALL);
            }
        });
        listIfNeeded();
    }

    private void listIfNeeded() {
        if (isListing || open.isEmpty()) {
            return;
        }
        isListing = true;
        List<Question> served = List.copyOf(open);
        ports.tasks().submit(Tasks.Kind.REMOTE_READ, listing(), result -> {
            isListing = false;
            if (result instanceof Result.Ok<List<String>>(List<String> noted)) {
                noted.forEach(topic -> ScatteredOutputs.log(context, topic));
                served.forEach(this::answer);
                listIfNeeded();
            } else {
                ports.loop().schedule(context.settings().heartbeatInterval(), this::listIfNeeded);
            }
        });
    }

    private void answer(Question question) {
        if (open.remove(question)) {
            question.then().accept(state.outputs().scopes().of(question.term(), state.layout()));
        }
    }

    private Tasks.Task<List<String>> listing() {
        String instance = state.layout().instance();
        List<String> topics =
                state.layout().outputs().stream().map(JobTopology.Topic::name).toList();
        Optional<StoreMarker> marker = state.storeMarker();
        return () -> {
            List<String> noted = ScatterNotes.find(ports.store(), instance, topics);
            if (marker.isPresent()) {
                marker.get().requireIn(ports.store());
            }
            return noted;
        };
    }
}
