package dev.tidewater.engine.controller;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.EpochState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedSavepoint;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.log.UnfinishedTerm;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.membership.ScatteredOutputs;
import dev.tidewater.engine.controller.remedies.LateFiler;
import dev.tidewater.engine.controller.savepoints.SavepointTaker;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.controller.storage.ReportedFloors;
import dev.tidewater.engine.controller.storage.Roots;
import dev.tidewater.engine.controller.storage.RunPartitions;
import dev.tidewater.engine.controller.storage.StageTrimmer;
import dev.tidewater.engine.controller.storage.StoreAudit;
import dev.tidewater.engine.controller.tables.Preloads;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.store.ScatterNotes;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.RecoveryPoint;
import dev.tidewater.engine.storage.checkpoint.Span;
import dev.tidewater.engine.storage.checkpoint.SstName;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.SstView;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one collector of runs and journal spans.
 *
 * <p>Anything that a range may ever read is in a root or is yet to be written, so garbage stays garbage and it does no
 * harm to delete it late. It acts only after the control log has confirmed that no later leader had made epochs or
 * terms that it does not know.
 *
 * <p>An epoch that it has {@linkplain Roots#unheard not heard of} holds back only the runs of its partition, those whose partition
 * is not known, and the journals that it may have spans in. The model is verify/model/silence.pml.
 */
final class GarbageCollector {
    private static final Logger LOG = LoggerFactory.getLogger(GarbageCollector.class);

    private static final int DELETIONS_PER_TASK = 256;

    private final LeaderContext context;
    private final Ports ports;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final StoreAudit audit;
    private final SavepointTaker savepoints;
    private final ControlCopies copies;
    private final StageTrimmer stages;
    private final ReportedFloors floors;
    private final LateFiler lateFiler;
    private final RunPartitions runPartitions = new RunPartitions();
    private final Map<Partition, Long> trimmedTo = new HashMap<>();

    /** The deletions of the last sweep, if they had to wait. */
    private Runnable putOff = () -> {};

    private int deleting;
    private boolean releasing;

    GarbageCollector(
            LeaderContext context,
            HeartbeatTracker heartbeats,
            StoreAudit audit,
            SavepointTaker savepoints,
            ControlCopies copies,
            ReportedFloors floors,
            LateFiler lateFiler) {
        this.lateFiler = lateFiler;
        this.floors = floors;
        this.copies = copies;
        this.savepoints = savepoints;
        this.audit = audit;
        this.context = context;
        this.ports = context.ports();
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.stages = new StageTrimmer(ports, context.topics(), context.decisions()::whenConfirmed);
    }

    void start() {
        everyInterval(then -> {
            trim();
            then.run();
        });
        sweepAfter(context.settings().collectionInterval());
        // The gap between two attempts is short, and every interval could miss it.
        savepoints.afterEachAttempt(() -> {
            trim();
            putOff.run();
        });
    }

    void onReport(Report report) {
        runPartitions.onReport(report);
    }

    private void trim() {
        if (savepoints.isCutting()) {
            return;
        }
        Roots job = Roots.of(state, heartbeats);
        List<Checkpoint> readers = readersOf(job);
        List<Checkpoint> roots = withFallbacks(readers);
        trimJournals(roots, job.unheard());
        if (job.areComplete()) {
            Preloads.releaseLoaded(context, roots);
            stages.trimIfDue(state.layout(), readers, state.fallbacks(), floors.lowestOf(publishingTerms()));
            state.provenance().origin().ifPresent(origin -> letGoOf(origin, roots));
        }
    }

    private Set<Term> publishingTerms() {
        return Stream.concat(
                        state.members().stream().map(Member::term),
                        state.outputs().unfinished().stream()
                                .map(term -> term.admission().term()))
                .collect(Collectors.toSet());
    }

    /** A released worker with files from an earlier term stays until an audit has passed, so that cuts a long interval short. */
    private void sweepAfter(Duration left) {
        Duration pause = Collections.min(List.of(left, Settings.DEFAULTS.collectionInterval()));
        ports.loop().schedule(pause, () -> {
            if (pause.equals(left) || state.members().stream().anyMatch(state::isDismissed)) {
                sweepStore(() -> sweepAfter(context.settings().collectionInterval()));
            } else {
                sweepAfter(left.minus(pause));
            }
        });
    }

    private void everyInterval(Consumer<Runnable> work) {
        ports.loop().schedule(context.settings().collectionInterval(), () -> work.accept(() -> everyInterval(work)));
    }

    private List<Checkpoint> readersOf(Roots job) {
        List<Checkpoint> roots = job.known();
        return Stream.of(roots, savepointParts()).flatMap(Collection::stream).toList();
    }

    private List<Checkpoint> withFallbacks(List<Checkpoint> readers) {
        return Stream.concat(readers.stream(), state.fallbacks().stream()).toList();
    }

    /** With those of its way back. */
    private static Stream<SstView> layersOf(Checkpoint root) {
        return Stream.concat(root.layers().stream(), root.wayBack().stream().flatMap(way -> way.replaced().stream()));
    }

    private List<Checkpoint> savepointParts() {
        return state.savingUnderWay().map(LoggedSavepoint::parts).orElse(List.of());
    }

    private void trimJournals(List<Checkpoint> roots, List<EpochState> unheard) {
        long[] keepFrom = IntStream.range(0, state.journalEnds().size())
                .mapToLong(this::copiedEndOf)
                .toArray();
        for (Member member : List.copyOf(state.members())) {
            Optional<RecoveryPoint> point = heartbeats.reportOf(member.term()).map(Report::recoveryPoint);
            point.filter(reported -> !reported.equals(member.recoveryPoint()))
                    .ifPresent(later -> context.decisions().decide(new ControlEvent.Advanced(member.term(), later)));
            keepFrom[member.admission().journal()] =
                    point.map(RecoveryPoint::seekOffset).orElse(0L);
        }
        for (UnfinishedTerm term : state.outputs().unfinished()) {
            keepFrom[term.admission().journal()] = term.from().seekOffset();
        }
        roots.forEach(root -> {
            spare(root.spans(), keepFrom);
            root.wayBack().ifPresent(way -> spare(way.spans(), keepFrom));
        });
        unheard.forEach(epoch -> epoch.journalsAmong(keepFrom.length).forEach(journal -> keepFrom[journal] = 0));
        List<Partition> journals =
                IntStream.range(0, keepFrom.length).mapToObj(context::journal).toList();
        context.decisions()
                .whenConfirmed(() -> journals.stream()
                        .filter(journal -> keepFrom[journal.index()] > trimmedTo.getOrDefault(journal, 0L))
                        .forEach(journal -> ports.log().trim(journal, keepFrom[journal.index()], result -> {
                            if (result instanceof Result.Ok) {
                                ports.witness().saw(CoverageMark.JOURNAL_TRIMMED);
                                trimmedTo.merge(journal, keepFrom[journal.index()], Math::max);
                            }
                        })));
    }

    /** A recovery of the control log takes a trim that its copy does not know of for a term that it cannot see, and refuses. */
    private long copiedEndOf(int journal) {
        return copies.uploaded()
                .filter(copy -> copy.journalId().equals(state.journalId())
                        && journal < copy.journalEnds().size())
                .map(copy -> Math.min(
                        copy.journalEnds().get(journal), state.journalEnds().get(journal)))
                .orElse(0L);
    }

    /**
     * Moves each journal's cut back to before these spans. A deposed leader that does not know it yet may hear of a
     * journal that only its successor has given out; none of its trims will be confirmed.
     */
    static void spare(List<Span> spans, long[] keepFrom) {
        for (Span span : spans) {
            if (span.journal() < keepFrom.length) {
                keepFrom[span.journal()] = Math.min(keepFrom[span.journal()], span.seekOffset());
            }
        }
    }

    /**
     * Withdraws the job's claim on the savepoint that it started from, once merges have replaced all its runs. It does so in every
     * round, since one attempt may have looked at the wrong store, and a claim whose upload timed out may land after it.
     */
    private void letGoOf(SavepointId origin, List<Checkpoint> roots) {
        if (releasing
                || roots.stream().flatMap(GarbageCollector::layersOf).anyMatch(layer -> origin.owns(layer.run()))) {
            return;
        }
        releasing = true;
        String instance = state.layout().instance();
        Tasks.Task<Result.Done> task = () -> {
            new Catalog(ports.store()).release(origin, instance);
            return Result.Done.DONE;
        };
        context.decisions().whenConfirmed(() -> ports.tasks().submit(Tasks.Kind.UPKEEP, task, _ -> releasing = false));
    }

    /** The audit goes on while a savepoint is being cut, which can take minutes. Only the deletions wait. */
    private void sweepStore(Runnable then) {
        Roots audited = Roots.of(state, heartbeats);
        runPartitions.onSweep(audited);
        audit.run(audited, savepointParts(), listing -> {
            putOff = () -> {};
            listing.ifPresent(names -> deleteGarbage(names, audited));
            then.run();
        });
    }

    private void deleteGarbage(Set<String> listing, Roots audited) {
        putOff = savepoints.isCutting() ? () -> deleteGarbage(listing, audited) : () -> {};
        if (deleting == 0) {
            if (!savepoints.isCutting()) {
                Roots latest = Roots.of(state, heartbeats);
                // The listing lacks the audited runs. What replaced one meanwhile has not been seen in the store, so
                // both stay for now.
                List<Checkpoint> roots = Stream.concat(
                                withFallbacks(readersOf(latest)).stream(), Preloads.asRoots(state.layout()).stream())
                        .toList();
                deleteUnnamed(
                        listing.stream()
                                .filter(runPartitions
                                        .beyondTheUnheard(audited)
                                        .and(runPartitions.beyondTheUnheard(latest)))
                                .filter(name -> SstName.parse(name)
                                        .filter(this::isSettled)
                                        .isPresent())
                                .toList(),
                        roots);
                delete(ControlCopies.outdatedAmong(listing).toList());
            }
            replaceScatterNotes(listing);
            delete(lateFiler.garbageAmong(listing));
        }
    }

    /** @param settled as of the same moment as the roots, which are searched off this thread */
    private void deleteUnnamed(List<String> settled, List<Checkpoint> roots) {
        if (settled.isEmpty()) {
            return;
        }
        Tasks.Task<List<String>> search = () -> {
            Set<String> garbage = new LinkedHashSet<>(settled);
            roots.stream()
                    .flatMap(GarbageCollector::layersOf)
                    .forEach(layer -> garbage.remove(layer.run().name()));
            return List.copyOf(garbage);
        };
        deleting++;
        ports.tasks().submit(Tasks.Kind.LOCAL_WORK, search, result -> {
            deleting--;
            if (result instanceof Result.Ok<List<String>>(List<String> garbage)) {
                delete(garbage);
            }
        });
    }

    /** Each is deleted only once the control log has confirmed that it says the same. */
    private void replaceScatterNotes(Set<String> listing) {
        String instance = state.layout().instance();
        List<String> notes = ScatterNotes.among(listing, instance);
        List<String> outputs =
                state.layout().outputs().stream().map(JobTopology.Topic::name).toList();
        ScatterNotes.topicsOf(notes, instance, outputs).forEach(topic -> ScatteredOutputs.log(context, topic));
        delete(notes);
    }

    /** Whether its writer can no longer add it to a lineage. */
    private boolean isSettled(SstName run) {
        return state.hasEnded(run.writer())
                || heartbeats
                        .reportOf(run.writer())
                        .filter(report -> run.number() < report.restatement().runsSettledBelow())
                        .isPresent();
    }

    private void delete(List<String> garbage) {
        for (int from = 0; from < garbage.size(); from += DELETIONS_PER_TASK) {
            List<String> names = garbage.subList(from, Math.min(garbage.size(), from + DELETIONS_PER_TASK));
            Tasks.Task<Result.Done> task = () -> {
                ports.store().deleteAll(names);
                return Result.Done.DONE;
            };
            deleting++;
            context.decisions()
                    .whenConfirmed(() -> ports.tasks().submit(Tasks.Kind.UPKEEP, task, result -> {
                        deleting--;
                        switch (result) {
                            case Result.Ok<Result.Done> _ -> {
                                ports.witness().saw(CoverageMark.RUN_COLLECTED);
                                runPartitions.onDeleted(names);
                            }
                            case Result.Failed<Result.Done> failed ->
                                LOG.warn("Could not delete unused runs: {}", failed.detail());
                        }
                    }));
        }
    }
}
