package dev.tidewater.engine.control;

import dev.tidewater.engine.checkpoint.Checkpoint;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.savepoint.Catalog;
import dev.tidewater.engine.savepoint.Savepoint;
import dev.tidewater.engine.savepoint.SavepointId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Has workers copy a savepoint's parts, and then writes its manifest. A new leader carries on from the parts that are logged. */
final class Copying {
    private final Council council;
    private final ControlState state;
    private final Roster roster;
    private final SavepointId id;
    private final Runnable onDone;

    /** A part stays with its worker even if the range moves, or a job that kept moving would never be saved. */
    private final Map<Epoch, Term> copiers = new HashMap<>();

    private final Set<Term> asked = new HashSet<>();
    private final Map<Term, String> problems = new TreeMap<>();
    private final Backoff publishing;

    Copying(Council council, Roster roster, SavepointId id, Runnable onDone) {
        this.council = council;
        this.state = council.state();
        this.roster = roster;
        this.id = id;
        this.onDone = onDone;
        this.publishing = new Backoff(council.ports().loop());
    }

    /** A copy of a cut that never counted could be taken for a part of the cut that the next leader makes. */
    void start() {
        council.decisions().whenDurable(this::poll);
    }

    Optional<String> problem() {
        problems.keySet().removeIf(term -> !roster.isAlive(term));
        return publishing.problem().or(() -> problems.values().stream().findFirst());
    }

    private Optional<Saving> saving() {
        return state.savingUnderWay().filter(saving -> saving.id().equals(id));
    }

    private void poll() {
        saving().ifPresent(saving -> {
            List<Checkpoint> left = saving.partsLeft();
            if (left.isEmpty()) {
                council.decisions().whenDurable(() -> publish(saving));
                return;
            }
            Map<Term, List<Checkpoint>> shares = new TreeMap<>();
            for (Checkpoint part : left) {
                copierOf(part)
                        .ifPresent(term -> shares.computeIfAbsent(term, _ -> new ArrayList<>())
                                .add(part));
            }
            shares.forEach(this::ask);
            council.ports().loop().schedule(council.settings().heartbeatInterval(), this::poll);
        });
    }

    /** Whoever owns the keys now is likely to have the runs on its disk. */
    private Optional<Term> copierOf(Checkpoint part) {
        Optional<Term> copier = Optional.ofNullable(copiers.get(part.epoch()))
                .filter(roster::isAlive)
                .or(() -> state.overlapping(part.range())
                        .filter(Tenure::isCurrent)
                        .map(Tenure::owner)
                        .filter(roster::isAlive)
                        .findFirst());
        copier.ifPresent(term -> copiers.put(part.epoch(), term));
        return copier;
    }

    private void ask(Term term, List<Checkpoint> parts) {
        if (!asked.add(term)) {
            return;
        }
        Member member = state.member(term);
        council.ask(member.address(), new Request.CopyParts(id, parts), Response.PartsCopied.class, result -> {
            asked.remove(term);
            if (result instanceof Result.Ok<Response.PartsCopied>(Response.PartsCopied answer)) {
                problems.compute(
                        term,
                        (_, _) -> answer.problem()
                                .map(why -> member.id() + ": " + why)
                                .orElse(null));
                saving().ifPresent(saving -> log(saving, answer.copies()));
            }
        });
    }

    /** Only the first copy of a part counts, so that whoever writes the manifest writes the same. */
    private void log(Saving saving, List<Checkpoint> copies) {
        if (copies.isEmpty()) {
            return;
        }
        Set<Epoch> left = saving.partsLeft().stream().map(Checkpoint::epoch).collect(Collectors.toSet());
        council.decisions()
                .decide(new ControlEvent.PartsSaved(copies.stream()
                        .filter(copy -> left.contains(copy.epoch()))
                        .toList()));
    }

    private void publish(Saving saving) {
        Savepoint manifest = new Savepoint(
                id,
                council.topics().job(),
                saving.label(),
                saving.startedMillis(),
                Restoration.inputsOf(council.job(), state.layout()),
                List.copyOf(state.pedigree().writers().subList(0, saving.writers())),
                saving.parts());
        Tasks.Task<Result.Done> task = () -> {
            new Catalog(council.ports().store()).publish(manifest);
            return Result.Done.DONE;
        };
        publishing.<Result.Done>persist(
                then -> council.ports().tasks().submit(Tasks.Kind.UPKEEP, task, then), _ -> onDone.run());
    }
}
