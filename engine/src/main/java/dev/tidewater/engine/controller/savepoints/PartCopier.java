package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedSavepoint;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.log.StopNotes;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.OutputMark;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.FilePool;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.SstFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Has workers copy a savepoint's parts, and then writes its manifest. A new leader carries on from the parts that are logged. */
final class PartCopier {
    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final SavepointId id;
    private final StoreGuard guard;

    /** Is told why the savepoint has failed, if it has. */
    private final Consumer<Optional<String>> onDone;

    /** A part stays with its worker even if the range moves, or a job that kept moving would never be saved. */
    private final Map<Epoch, Term> copiers = new HashMap<>();

    private final Set<Term> asked = new HashSet<>();
    private final Map<Term, String> problems = new TreeMap<>();
    private final Backoff publishing;

    /** The files that need no copy, by their ids. */
    private Map<String, SstFile> pooled = Map.of();

    PartCopier(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            StoreGuard guard,
            SavepointId id,
            Consumer<Optional<String>> onDone) {
        this.guard = guard;
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.id = id;
        this.onDone = onDone;
        this.publishing = new Backoff(context.ports().loop());
    }

    /** A copy of a cut that never counted could be taken for a part of the cut that the next leader makes. */
    void start() {
        context.decisions().whenDurable(this::joinPool);
    }

    private void joinPool() {
        List<SavepointId> bases = state.savings().stream()
                .filter(saving -> saving.phase() == SaveStatus.Phase.DONE)
                .map(LoggedSavepoint::id)
                .toList()
                .reversed();
        FilePool pool = new FilePool(context.ports().store(), id);
        publishing.<Map<String, SstFile>>persist(
                then -> state.savingUnderWay(id)
                        .ifPresent(
                                _ -> context.ports().tasks().submit(Tasks.Kind.UPKEEP, () -> pool.join(bases), then)),
                files -> {
                    pooled = files;
                    poll();
                });
    }

    Optional<String> problem() {
        problems.keySet().removeIf(term -> !heartbeats.isAlive(term));
        return publishing.problem().or(() -> problems.values().stream().findFirst());
    }

    private void poll() {
        state.savingUnderWay(id).ifPresent(saving -> {
            List<Checkpoint> left = saving.partsLeft();
            if (left.isEmpty()) {
                context.decisions().whenDurable(() -> publish(saving));
                return;
            }
            Map<Term, List<Checkpoint>> shares = new TreeMap<>();
            for (Checkpoint part : left) {
                copierOf(part)
                        .ifPresent(term -> shares.computeIfAbsent(term, _ -> new ArrayList<>())
                                .add(part));
            }
            shares.forEach(this::ask);
            context.ports().loop().schedule(context.settings().heartbeatInterval(), this::poll);
        });
    }

    /** Whoever owns the keys now is likely to have the runs on its disk. */
    private Optional<Term> copierOf(Checkpoint part) {
        Optional<Term> copier = Optional.ofNullable(copiers.get(part.epoch()))
                .filter(heartbeats::isAlive)
                .or(() -> state.currentIn(part.range())
                        .map(EpochState::owner)
                        .filter(heartbeats::isAlive)
                        .findFirst());
        copier.ifPresent(term -> copiers.put(part.epoch(), term));
        return copier;
    }

    private void ask(Term term, List<Checkpoint> parts) {
        if (!asked.add(term)) {
            return;
        }
        Member member = state.member(term);
        List<SstFile> known = parts.stream()
                .flatMap(part -> part.layers().stream())
                .flatMap(layer -> Optional.ofNullable(pooled.get(layer.run().id())).stream())
                .distinct()
                .toList();
        Request request = new Request.CopyParts(id, parts, true, known);
        context.ask(member.address(), request, Response.PartsCopied.class, result -> {
            asked.remove(term);
            if (result instanceof Result.Ok<Response.PartsCopied>(Response.PartsCopied answer)) {
                problems.compute(
                        term,
                        (_, _) -> answer.problem()
                                .map(why -> member.id() + ": " + why)
                                .orElse(null));
                state.savingUnderWay(id).ifPresent(saving -> log(saving, answer.copies()));
            }
        });
    }

    /** Only the first copy of a part counts, so that whoever writes the manifest writes the same. */
    private void log(LoggedSavepoint saving, List<Checkpoint> copies) {
        if (copies.isEmpty()) {
            return;
        }
        Set<Epoch> left = saving.partsLeft().stream().map(Checkpoint::epoch).collect(Collectors.toSet());
        context.decisions()
                .decide(new ControlEvent.PartsSaved(copies.stream()
                        .filter(copy -> left.contains(copy.epoch()))
                        .toList()));
    }

    /** Whoever finds the manifest may start a job from it at once, so a stop is made final before that is written. */
    private void publish(LoggedSavepoint saving) {
        Optional<Stop> undecided = state.stopAt(id).filter(stop -> !stop.isFinal());
        boolean stops = state.stopAt(id).isPresent();
        String instance = state.layout().instance();
        Savepoint manifest = new Savepoint(
                id,
                context.topics().job(),
                saving.label(),
                saving.startedMillis(),
                Restoration.inputsOf(context.job(), state.layout(), saving.parts()),
                List.copyOf(state.provenance().writers().subList(0, saving.writers())),
                Savepoint.renumber(saving.parts(), state.layout().ids()),
                Optional.of(new Savepoint.Publisher(
                        outputs(), stops, state.stopAt(id).map(Stop::outputs).orElse(List.of()), outputSizes())),
                state.hungCalls().stream()
                        .filter(call -> call.remainder().isPresent())
                        .map(HungCall::site)
                        .map(site -> new Savepoint.Timeless(
                                site.stage(), site.partition().index(), site.offset()))
                        .distinct()
                        .toList(),
                state.requiredLevel(),
                state.provenance().codecs(),
                saving.sequence(),
                SavedSkips.in(state, saving.parts()),
                state.layout().hasCanonicalKeys());
        Optional<String> gap = manifest.gap();
        if (gap.isPresent()) {
            onDone.accept(gap.map(why -> why + ". Take another"));
            return;
        }
        Tasks.Task<Optional<String>> task = () -> {
            Catalog catalog = new Catalog(context.ports().store());
            Optional<String> lost = catalog.findLostRun(manifest);
            // What another store lacks says nothing about the savepoint.
            guard.verify();
            if (lost.isEmpty() && undecided.isEmpty()) {
                if (stops) {
                    StopNotes.leave(context.ports().store(), instance, id);
                }
                catalog.publish(manifest);
            }
            return lost;
        };
        publishing.<Optional<String>>persist(
                then -> context.ports().tasks().submit(Tasks.Kind.UPKEEP, task, then), lost -> {
                    if (state.savingUnderWay(id).isEmpty()) {
                        return;
                    }
                    if (lost.isEmpty() && undecided.isPresent()) {
                        markOutputs(outputs(), new ArrayList<>(), marks -> {
                            context.decisions()
                                    .decide(new ControlEvent.StopChanged(
                                            undecided.get().asFinal(marks)));
                            context.decisions().whenDurable(() -> publish(saving));
                        });
                    } else {
                        onDone.accept(lost.map(run ->
                                "the store has lost its run " + run + " since a worker uploaded it. Take another"));
                    }
                });
    }

    /** It gives no answer once the savepoint has been given up. */
    private void markOutputs(List<String> topics, List<OutputMark> marks, Consumer<List<OutputMark>> then) {
        if (marks.size() == topics.size()) {
            then.accept(List.copyOf(marks));
            return;
        }
        publishing.<OutputMark>persist(
                answer -> OutputMark.read(
                        context.ports().log(),
                        topics.get(marks.size()),
                        result -> state.savingUnderWay(id).ifPresent(_ -> answer.accept(result))),
                mark -> {
                    marks.add(mark);
                    markOutputs(topics, marks, then);
                });
    }

    private List<Savepoint.OutputSize> outputSizes() {
        return outputs().stream()
                .flatMap(topic -> state.layout().findOutput(topic).stream())
                .map(output -> new Savepoint.OutputSize(output.name(), output.partitions(), output.keySchemaIds()))
                .toList();
    }

    private List<String> outputs() {
        return state.layout().outputs().stream()
                .map(JobTopology.Topic::name)
                .filter(topic -> context.topics().useOf(topic) == TopicUse.EXTERNAL)
                .toList();
    }
}
