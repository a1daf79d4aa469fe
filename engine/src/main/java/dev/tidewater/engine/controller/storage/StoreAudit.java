package dev.tidewater.engine.controller.storage;

import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.tables.Preloads;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.ScrubStatus;
import dev.tidewater.engine.protocol.StoreCheck;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.StoreProblem;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the store with what the job needs of it. A listing counts as clean if it has the job's marker and every run of every
 * root at its full length. Only then is garbage collected, and only if all roots were known is the marker replaced, so a leader with an incomplete
 * copy of the store never makes that copy the job's. Runs that are lacking are named to the workers, which upload them again.
 */
public final class StoreAudit {
    private static final Logger LOG = LoggerFactory.getLogger(StoreAudit.class);
    private static final int MAX_RUNS_PER_NOTICE = 256;

    /** @param inStore the run's length there, if it has only been cut short */
    private record Loss(SstFile run, Range range, Optional<Long> inStore) {}

    /**
     * A listing, compared with the roots. There may be a hundred thousand runs, so that is done off the engine's thread.
     *
     * @param others the objects that no root names
     */
    private record Comparison(
            SortedMap<String, Long> others, List<Loss> ofRoots, List<Loss> ofParts, Sightings sightings) {}

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final StoreGuard guard;
    private final Markers markers;
    private final ControlCopies copies;
    private final Consumer<SstFile> onSavepointLoss;

    /** As of the last audit after which this controller was still the leader. */
    private List<Loss> losses = List.of();

    private Optional<String> listingFailure = Optional.empty();

    /** How often a worker has reported a wrong store, and how often it had when the last audit began that counted. */
    private long wrongReports;

    private long wrongReportsAudited;

    /** @param onSavepointLoss is told of a lost run that a savepoint has yet to copy, and that no range has any more */
    public StoreAudit(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            StoreGuard guard,
            Markers markers,
            ControlCopies copies,
            Consumer<SstFile> onSavepointLoss) {
        this.onSavepointLoss = onSavepointLoss;
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.guard = guard;
        this.markers = markers;
        this.copies = copies;
    }

    /**
     * @param job its roots as they were before the listing began, so that all their runs must be in it
     * @param parts the same for the savepoint that is being copied, if one is
     * @param then is given the names of the job's objects that these roots do not name, if the listing is clean
     */
    public void run(Roots job, List<Checkpoint> parts, Consumer<Optional<Set<String>>> then) {
        List<Checkpoint> roots = job.known();
        List<Checkpoint> needed = Stream.concat(roots.stream(), Preloads.asRoots(state.layout()).stream())
                .toList();
        long wrongReportsBefore = wrongReports;
        List<Member> audience = List.copyOf(state.members());
        String prefix = state.layout().instance() + ".";
        Optional<StoreMarker> marker = state.storeMarker();
        Optional<SavepointId> borrowed = state.provenance()
                .origin()
                .filter(origin -> Stream.concat(roots.stream(), parts.stream())
                        .flatMap(root -> root.layers().stream())
                        .anyMatch(layer -> origin.owns(layer.run())));
        Optional<ControlCopies.Stored> copy = copies.stored();
        ObjectStore store = context.ports().store();
        Predicate<SstFile> listed = run -> run.name().startsWith(prefix)
                || borrowed.filter(id -> id.owns(run)).isPresent();
        Tasks.Task<Comparison> listing = () -> {
            SortedMap<String, Long> objects = new TreeMap<>(store.sizes(prefix));
            if (borrowed.isPresent()) {
                objects.putAll(new Catalog(store).objectsOf(borrowed.get()));
            }
            List<Loss> ofRoots = lossesOf(needed, objects, listed);
            List<Loss> ofParts = lossesOf(parts, objects, listed);
            Sightings sightings = Sightings.of(roots, run -> !listed.test(run) || isIn(objects, run));
            needed.forEach(root ->
                    root.layers().forEach(layer -> objects.remove(layer.run().name())));
            return new Comparison(objects, ofRoots, ofParts, sightings);
        };
        context.ports().tasks().submit(Tasks.Kind.UPKEEP, listing, result -> {
            listingFailure =
                    result instanceof Result.Failed<?> failed ? Optional.of(failed.detail()) : Optional.empty();
            if (!(result instanceof Result.Ok<Comparison>(Comparison comparison))
                    || marker.filter(it -> it.isMetBy(comparison.others().keySet()))
                            .isEmpty()) {
                then.accept(Optional.empty());
                return;
            }
            SortedMap<String, Long> objects = comparison.others();
            copies.audit(copy, objects);
            List<Loss> found = comparison.ofRoots();
            if (borrowed.filter(id -> Catalog.asksToDetach(id, objects.keySet()))
                    .isPresent()) {
                audience.forEach(member -> context.exchange()
                        .send(
                                member.address(),
                                new Message.DetachSavepoint(member.admission().nonce())));
            }
            borrowed.ifPresent(id -> renewClaim(id, marker.orElseThrow().generation(), objects.keySet()));
            boolean shared = guard.isShared();
            Sightings sightings =
                    shared ? comparison.sightings() : comparison.sightings().inAStoreThatMayBeACopy();
            // A deposed leader's roots are old. It would miss real losses, and take what its successor has collected
            // for lost.
            context.decisions().whenConfirmed(() -> {
                note(found);
                wrongReportsAudited = job.areComplete() ? wrongReportsBefore : wrongReportsAudited;
                if (shared || !found.isEmpty()) {
                    ScrubStatus scrub = scrubStatus();
                    audience.forEach(member -> tell(member, found, scrub, sightings));
                }
                reportSavepointLosses(comparison.ofParts());
            });
            if (!found.isEmpty()) {
                then.accept(Optional.empty());
                return;
            }
            if (!shared) {
                then.accept(Optional.empty());
                return;
            }
            Set<String> own = objects.subMap(prefix, prefix + '~').keySet();
            if (job.areComplete()) {
                markers.advance(own);
            }
            then.accept(Optional.of(own));
        });
    }

    public boolean hasFoundLosses() {
        return !losses.isEmpty();
    }

    public void onCheck(StoreCheck ofWorker) {
        if (ofWorker.wrong()) {
            wrongReports++;
        }
    }

    public List<Problem> problems() {
        String location = context.ports().store().location();
        List<Problem> problems = new ArrayList<>();
        StoreCheck own = guard.check();
        if (own.wrong()) {
            String text = "the leading controller collects no garbage and completes no savepoint: "
                    + own.problem().orElseThrow()
                    + ". If it was emptied or restored from a backup, and the job is to go on with it, run 'tidewater accept-store'";
            problems.add(StoreProblem.STORE_WRONG.of("controller", text).withRemedy("tidewater accept-store"));
        } else {
            own.problem()
                    .or(() -> listingFailure.map(why -> "the store " + location + " cannot be listed: " + why))
                    .or(() -> markers.failure()
                            .filter(_ -> losses.isEmpty())
                            .map(why -> "the store " + location + " takes no writes: " + why))
                    .ifPresent(why -> problems.add(
                            StoreProblem.STORE_UNAVAILABLE.of("controller", "on the leading controller, " + why)));
            describeLosses().ifPresent(problems::add);
            describeDispute().ifPresent(problems::add);
            describeDamage().ifPresent(problems::add);
        }
        problems.addAll(problemsOfWorkers());
        if (problems.isEmpty() && wrongReports > wrongReportsAudited) {
            problems.add(
                    StoreProblem.STORE_UNCHECKED.of(
                            location,
                            "a worker has had the wrong store, and " + location
                                    + " has yet to be checked for files that went astray. Keep the workers' disks until it has been"));
        }
        return problems;
    }

    /** Nobody reads the runs of a range that is between owners, and its last owner may just have been restarted. */
    private ScrubStatus scrubStatus() {
        List<Report> reports = state.members().stream()
                .filter(member -> heartbeats.isAlive(member.term()))
                .flatMap(member -> heartbeats.reportOf(member.term()).stream())
                .toList();
        Set<Epoch> watched = reports.stream()
                .filter(report -> !report.scrub().orElse(ScrubStatus.CLEAN).unread())
                .flatMap(report -> report.restatement().checkpoints().stream())
                .map(Checkpoint::epoch)
                .collect(Collectors.toSet());
        return new ScrubStatus(
                reports.stream()
                        .flatMap(report -> report.scrub().orElse(ScrubStatus.CLEAN).damage().stream())
                        .limit(MAX_RUNS_PER_NOTICE)
                        .toList(),
                state.epochStates().stream()
                        .anyMatch(epochState -> epochState.isCurrent() && !watched.contains(epochState.epoch())));
    }

    /** Workers that say the same share one line, whose subject is the first of them. */
    private List<Problem> problemsOfWorkers() {
        Map<String, List<Problem>> byText = new TreeMap<>();
        for (Member member : state.members()) {
            heartbeats
                    .reportOf(member.term())
                    .filter(_ -> heartbeats.isAlive(member.term()))
                    .flatMap(report -> report.store().problemOf(member.id()))
                    .ifPresent(problem -> byText.computeIfAbsent(problem.text(), _ -> new ArrayList<>())
                            .add(problem));
        }
        return byText.values().stream().map(StoreAudit::asOne).toList();
    }

    private static Problem asOne(List<Problem> alike) {
        Problem first = alike.getFirst();
        return first.withText("on " + first.subject()
                + (alike.size() == 1 ? "" : " and " + (alike.size() - 1) + " more") + ", " + first.text()
                + ". A worker that cannot save snapshots stops when it has changed store-outage-bytes");
    }

    private Optional<Problem> describeDamage() {
        return state.members().stream()
                .flatMap(member -> heartbeats.reportOf(member.term()).flatMap(Report::scrub).stream())
                .flatMap(scrub -> scrub.damage().stream())
                .findFirst()
                .map(first -> StoreProblem.STORE_FILE_DAMAGED.of(
                        first.run().name(),
                        "the store " + context.ports().store().location() + " has damaged "
                                + first.run().name()
                                + " at byte " + first.position()
                                + ". A worker that has a good copy uploads it again, so keep the workers' disks. If this lasts, no good copy is left:"
                                + " restore the object from a backup, or start a new job from a savepoint"));
    }

    private Optional<Problem> describeDispute() {
        return state.members().stream()
                .filter(member -> !guard.isShared() && heartbeats.isAlive(member.term()))
                .filter(member -> heartbeats
                        .reportOf(member.term())
                        .filter(report -> report.store().disputes())
                        .isPresent())
                .findFirst()
                .map(member ->
                        "the leading controller collects no garbage and completes no savepoint, because its store "
                                + context.ports().store().location() + " is not the one that " + member.id()
                                + " has been using, and may be a copy of it. Correct the controller's --store."
                                + " To move a store, stop all the job's nodes before you copy it")
                .map(text ->
                        StoreProblem.STORE_DISPUTED.of(context.ports().store().location(), text));
    }

    /** After a failure the next audit tries again. A claim that comes too late is withdrawn by the collector. */
    private void renewClaim(SavepointId id, long generation, Set<String> listing) {
        String instance = state.layout().instance();
        Tasks.Task<Result.Done> task = () -> {
            new Catalog(context.ports().store()).renewClaim(id, instance, generation, listing);
            return Result.Done.DONE;
        };
        context.ports().tasks().submit(Tasks.Kind.UPKEEP, task, _ -> {});
    }

    private static boolean isIn(Map<String, Long> objects, SstFile run) {
        return Long.valueOf(run.size()).equals(objects.get(run.name()));
    }

    private static List<Loss> lossesOf(List<Checkpoint> roots, Map<String, Long> objects, Predicate<SstFile> listed) {
        List<Loss> found = new ArrayList<>();
        for (Checkpoint root : roots) {
            for (SstView layer : root.layers()) {
                Optional<Long> size =
                        Optional.ofNullable(objects.get(layer.run().name()));
                if (listed.test(layer.run())
                        && !size.equals(Optional.of(layer.run().size()))) {
                    found.add(new Loss(layer.run(), root.range(), size));
                }
            }
        }
        return found;
    }

    /** Workers keep the files of their ranges, so nobody can be counted on to upload one that only a savepoint needs. */
    private void reportSavepointLosses(List<Loss> ofParts) {
        Set<SstFile> beingRepaired = losses.stream().map(Loss::run).collect(Collectors.toSet());
        ofParts.stream()
                .map(Loss::run)
                .filter(run -> !beingRepaired.contains(run))
                .forEach(onSavepointLoss);
    }

    private void note(List<Loss> found) {
        boolean changed = !found.equals(losses);
        losses = found;
        if (changed) {
            describeLosses()
                    .ifPresentOrElse(
                            text -> {
                                context.ports().witness().saw(CoverageMark.LOST_RUN_NOTICED);
                                LOG.error("{}", text);
                            },
                            () -> LOG.info("The store has all the job's runs again"));
        }
    }

    private Optional<Problem> describeLosses() {
        return losses.stream().findFirst().map(first -> {
            long others = losses.stream().map(Loss::run).distinct().count() - 1;
            String text = "the store " + context.ports().store().location()
                    + first.inStore()
                            .map(size -> " has " + size + " bytes instead of "
                                    + first.run().size() + " for ")
                            .orElse(" has lost ")
                    + first.run().name() + " of range " + first.range()
                    + (others == 0 ? "" : ", and lacks " + others + " more of the job's files")
                    + ". Workers that have a copy upload it again, and no garbage is collected meanwhile. If this lasts, no copy is left"
                    + " and the range is blocked when it needs the file: restore the object from a backup, or start a new job from a savepoint";
            return StoreProblem.STORE_FILE_LOST.of(first.run().name(), text);
        });
    }

    /** The runs of a worker's own ranges come first. The others differ from one notice to the next, so all get their turn. */
    private void tell(Member member, List<Loss> found, ScrubStatus scrub, Sightings sightings) {
        List<Loss> order = new ArrayList<>(found);
        Collections.shuffle(order, context.ports().random());
        List<Range> own = found.isEmpty()
                ? List.of()
                : state.epochStatesOf(member.term()).map(EpochState::range).toList();
        order.sort(Comparator.comparing(loss -> own.stream().noneMatch(loss.range()::overlaps)));
        List<SstFile> runs = order.stream()
                .map(Loss::run)
                .distinct()
                .limit(MAX_RUNS_PER_NOTICE)
                .toList();
        List<Epoch> epochs = heartbeats.reportOf(member.term()).stream()
                .flatMap(report -> report.restatement().checkpoints().stream())
                .map(Checkpoint::epoch)
                .toList();
        context.exchange()
                .send(
                        member.address(),
                        new Message.LostRuns(
                                member.admission().nonce(),
                                runs,
                                Optional.of(scrub),
                                sightings.seenOf(epochs),
                                sightings.strayedOf(epochs)));
    }
}
