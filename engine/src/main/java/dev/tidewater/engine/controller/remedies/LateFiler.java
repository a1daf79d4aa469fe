package dev.tidewater.engine.controller.remedies;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LateEnds;
import dev.tidewater.engine.controller.log.LateFile;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedTails;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.savepoint.OneFile;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes room in the control log when it is full of {@link LateEnds}, by moving them all to one {@link LateFile}. A fleet that restarts
 * leaves an end for every worker and partition, and no failover ends until its own are durable. The model is filing.pml.
 */
public final class LateFiler {
    private static final Logger LOG = LoggerFactory.getLogger(LateFiler.class);

    private final LeaderContext context;
    private final Backoff backoff;

    /** From when its upload begins until the log has it durably, so that no record of the log has more ends than two files. */
    private Optional<String> inHand = Optional.empty();

    public LateFiler(LeaderContext context) {
        this.context = context;
        this.backoff = new Backoff(context.ports().loop());
    }

    public void tick() {
        JobTopology layout = context.state().layout();
        int endsOfATerm = layout.outputs().stream()
                .mapToInt(JobTopology.Topic::partitions)
                .sum();
        if (inHand.isEmpty() && layout.has(Feature.FILED_ENDS) && !tails().hasRoomForLate(endsOfATerm)) {
            file(prefix() + HexFormat.of().toHexDigits(context.ports().random().nextLong()));
        }
    }

    /** Those of the job's objects that are files which no leader will read, once the log has confirmed this one. */
    public List<String> garbageAmong(Set<String> names) {
        return names.stream()
                .filter(name -> name.startsWith(prefix()) && !inHand.equals(Optional.of(name)))
                .filter(name -> tails().findFile(name).isEmpty())
                .toList();
    }

    private void file(String name) {
        inHand = Optional.of(name);
        Map<Term, List<LoggedTails.Unchecked>> written = tails().lateByTerm();
        ObjectStore store = context.ports().store();
        Tasks.Task<List<LateEnds>> task = () -> {
            List<LateEnds> ends = LateEnds.pack(
                    written.values().stream().flatMap(List::stream).toList());
            byte[] bytes = LateFile.Content.FORMAT.encode(new LateFile.Content(ends));
            store.upload(name, new OneFile(bytes), bytes.length);
            return ends;
        };
        context.ports().tasks().submit(Tasks.Kind.RECOVERY, task, result -> {
            switch (result) {
                case Result.Ok<List<LateEnds>>(List<LateEnds> ends) -> onWritten(name, written, ends);
                case Result.Failed<List<LateEnds>> failed -> {
                    LOG.warn("Could not write {}, which failovers may be waiting for: {}", name, failed.detail());
                    backoff.retry(failed.detail(), () -> inHand = Optional.empty());
                }
            }
        });
    }

    /** A term whose ends have changed meanwhile stays in the log. */
    private void onWritten(String name, Map<Term, List<LoggedTails.Unchecked>> written, List<LateEnds> ends) {
        backoff.succeeded();
        List<Term> terms = written.entrySet().stream()
                .filter(term -> term.getValue().equals(List.copyOf(tails().lateOf(term.getKey()))))
                .map(Map.Entry::getKey)
                .toList();
        if (!terms.isEmpty()) {
            context.decisions().decide(new ControlEvent.EndsFiled(LateFile.of(name, terms, ends)));
        }
        context.decisions().whenDurable(() -> inHand = Optional.empty());
    }

    private String prefix() {
        return context.state().layout().instance() + ".late.";
    }

    private LoggedTails tails() {
        return context.state().tails();
    }
}
