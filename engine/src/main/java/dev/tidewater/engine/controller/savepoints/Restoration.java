package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.SchemaHistory;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.controller.storage.Site;
import dev.tidewater.engine.controller.tables.InputProbe;
import dev.tidewater.engine.controller.tables.MovedLookups;
import dev.tidewater.engine.controller.tables.TurnStages;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.Until;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.LeaderEpochEnd;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.CanonicalKeys;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.ExampleValues;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.SchemaVerdict;
import dev.tidewater.engine.storage.schema.Vouching;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts a job from a savepoint. Its parts become the closed epochs that the first plan succeeds, so the first workers
 * take them up as in a failover, however many they are, and process before any state has been copied.
 */
public final class Restoration {
    private static final Logger LOG = LoggerFactory.getLogger(Restoration.class);

    private Restoration() {}

    static List<Savepoint.Input> inputsOf(Job job, JobTopology layout, List<Checkpoint> parts) {
        return IntStream.range(0, job.stages().size())
                .mapToObj(i -> {
                    Stage<?, ?> stage = job.stages().get(i);
                    return new Savepoint.Input(
                            stage.name(),
                            stage.input(),
                            stage.isInternal(),
                            layout.inputs().get(i).partitions(),
                            Optional.of(layout.inputs().get(i).state().topicId()),
                            layout.inputs().get(i).state().verdicts(),
                            KeptHomes.growthsIn(parts, layout, i),
                            LoadedTables.pastToSave(job, layout, i).ifAny(),
                            KeptHomes.cutsAfter(parts, layout, i));
                })
                .toList();
    }

    /** Goes on only if the job could be created. */
    public static void create(
            LeaderContext context,
            Site site,
            Origin origin,
            InputStarts starts,
            KeptHomes present,
            InputProbe probe,
            SharedRewrite.Crew crew,
            Runnable then) {
        Ports ports = context.ports();
        Consumer<String> refuse = why ->
                origin.onRefused().accept("the job cannot start from savepoint " + origin.savepoint() + ": " + why);
        new Backoff(ports.loop())
                .<Optional<Catalog.Entry>>persist(
                        answer -> ports.tasks()
                                .submit(
                                        Tasks.Kind.UPKEEP,
                                        () -> new Catalog(ports.store()).find(origin.savepoint()),
                                        context.obstacle().watching("read the savepoint to start from", answer)),
                        entry -> {
                            if (entry.filter(it -> it.condition() == Catalog.Condition.COMPLETE)
                                    .isEmpty()) {
                                refuse.accept(
                                        entry.map(Catalog.Entry::problem).orElse("the store has none of that id"));
                                return;
                            }
                            Savepoint savepoint = entry.get().manifest().orElseThrow();
                            levelObstacle(savepoint, present.layout())
                                    .or(() -> present.layout()
                                            .until()
                                            .flatMap(until ->
                                                    endObstacle(context.job(), savepoint, present.layout(), until)))
                                    .or(() -> obstacle(context.job(), origin, savepoint))
                                    .or(() -> present.obstacle(savepoint))
                                    .ifPresentOrElse(
                                            refuse,
                                            () -> place(
                                                    context,
                                                    site,
                                                    origin,
                                                    starts,
                                                    savepoint,
                                                    present.keepingThoseOf(savepoint),
                                                    stage -> present.isUnreadBy(savepoint, context.job(), stage),
                                                    probe,
                                                    crew,
                                                    refuse,
                                                    then));
                        });
    }

    private static void place(
            LeaderContext context,
            Site site,
            Origin origin,
            InputStarts starts,
            Savepoint savepoint,
            KeptHomes homes,
            IntPredicate isUnread,
            InputProbe probe,
            SharedRewrite.Crew crew,
            Consumer<String> refuse,
            Runnable then) {
        JobTopology layout = homes.layout();
        List<Log.Extent> extents = homes.extents();
        BiConsumer<Starts.Found, JobTopology> finish = (found, prepared) -> GrownOutputs.noteIn(
                KeySchemas.inherit(prepared, savepoint).withCanonicalKeys(savepoint.hasCanonicalKeys()),
                savepoint,
                context.ports().log(),
                restored -> {
                    JobTopology loaded = LoadedTables.noteIn(restored, savepoint, found, extents);
                    decide(context, origin, savepoint, withVerdicts(loaded, savepoint, found.modes()), found.parts());
                    found.skips().forEach(skip -> context.decisions().decide(new ControlEvent.RemedyApplied(skip)));
                    keepTimeless(context, savepoint, layout, found.modes());
                    SavedSkips.orderAgain(context, savepoint, layout, found);
                    then.run();
                });
        Consumer<Starts.Found> begin = found -> probe.prepare(
                found.applyTo(
                        layout,
                        isUnread.and(stage -> context.job().stages().get(stage).takesTombstones())),
                extents,
                stage -> found.startsAfresh(stage, isUnread),
                prepared -> finish.accept(found, prepared));
        BiConsumer<Integer, String> onUnread = (stage, why) -> homes.keepingToo(savepoint, stage)
                .ifPresentOrElse(
                        more -> place(
                                context, site, origin, starts, savepoint, more, isUnread, probe, crew, refuse, then),
                        () -> refuse.accept(why));
        MirrorOffsets.findAll(
                context,
                savepoint,
                starts,
                layout,
                extents,
                refuse,
                mirrors -> Starts.find(
                        context,
                        savepoint,
                        origin,
                        mirrors,
                        layout,
                        homes.topicExtents(),
                        new Repeats(context, site, layout),
                        crew,
                        refuse,
                        onUnread,
                        begin));
    }

    private static void decide(
            LeaderContext context, Origin origin, Savepoint savepoint, JobTopology found, List<Checkpoint> parts) {
        JobTopology layout = ErasureLoads.noteIn(TurnStages.noteIn(found, parts), context.job(), savepoint, parts);
        MovedLookups lookups = new MovedLookups(layout, parts);
        Set<Integer> withAPast = parts.stream()
                .filter(MovedLookups::hasLookedUp)
                .map(part -> layout.stageOf(part.range().partition()))
                .collect(Collectors.toSet());
        Predicate<Stage<?, ?>> goesOn = input -> withAPast.contains(layout.numberOf(input.name()));
        List<Checkpoint> starts = new ArrayList<>();
        for (Checkpoint part : cutBetweenGrains(
                parts,
                partition -> layout.keepsKeyGroupsWhole(context.job(), partition),
                partition -> layout.staysWhole(context.job(), partition))) {
            Checkpoint placed = layout.preloadOf(part.range().partition())
                    .map(preload -> part.withOffsets(_ -> preload.startOffset()))
                    .orElse(part);
            Stage<?, ?> stage =
                    context.job().stages().get(layout.stageOf(part.range().partition()));
            starts.add(Checkpoint.inherit(
                    new Epoch(starts.size() + 1L),
                    part.range(),
                    List.of(lookups.passTo(context.job(), stage, placed, goesOn))));
        }
        LOG.info("Creating {} from savepoint {}", layout.instance(), savepoint.id());
        context.decisions()
                .decide(new ControlEvent.Restored(
                        layout, starts, SchemaHistory.of(savepoint, writersOf(savepoint, origin))));
    }

    private static JobTopology withVerdicts(JobTopology layout, Savepoint savepoint, List<StageStart.Mode> modes) {
        JobTopology restored = layout;
        for (int stage = 0; stage < modes.size(); stage++) {
            List<SchemaVerdict> saved = savepoint.inputs().get(stage).verdicts();
            List<SchemaVerdict> kept =
                    modes.get(stage) == StageStart.Mode.RESUME ? saved : SchemaVerdict.inAnotherTopic(saved);
            restored = restored.with(stage, layout.inputs().get(stage).state().withVerdicts(kept));
        }
        return restored;
    }

    /** In another topic the same offsets are other records. */
    private static void keepTimeless(
            LeaderContext context, Savepoint savepoint, JobTopology layout, List<StageStart.Mode> modes) {
        List<String> stages =
                savepoint.inputs().stream().map(Savepoint.Input::stage).toList();
        for (Savepoint.Timeless record : savepoint.timeless()) {
            int stage = stages.indexOf(record.stage());
            if (modes.get(stage) == StageStart.Mode.RESUME) {
                Partition partition = layout.locate(layout.ids().idOfSource(stage, record.partition()));
                CallSite site = CallSite.ofRecord(record.stage(), partition, record.offset());
                context.decisions().decide(new ControlEvent.CallHung(HungCall.timeless(site)));
            }
        }
    }

    /** A stage that had no timers may have been cut anywhere. If it now has them, such a partition starts as one range. So does one that must stay whole. */
    static List<Checkpoint> cutBetweenGrains(List<Checkpoint> parts, IntPredicate hasTimers, IntPredicate staysWhole) {
        List<Checkpoint> cut = new ArrayList<>();
        parts.stream()
                .collect(Collectors.groupingBy(part -> part.range().partition(), TreeMap::new, Collectors.toList()))
                .forEach((partition, own) -> {
                    boolean cutsAGrain = own.stream()
                            .map(part -> part.range().slice().from())
                            .anyMatch(bound -> KeyGroups.nearestBound(bound) != bound);
                    if ((cutsAGrain && hasTimers.test(partition)) || (own.size() > 1 && staysWhole.test(partition))) {
                        cut.add(Checkpoint.inherit(own.getFirst().epoch(), Range.whole(partition), own));
                    } else {
                        cut.addAll(own);
                    }
                });
        return cut;
    }

    private static List<JobSchema> writersOf(Savepoint savepoint, Origin origin) {
        return savepoint.writers().stream()
                .map(writer -> writer.inheritedBy(origin.schema()))
                .toList();
    }

    /** Makes sure, before the job's first plan, that its savepoint cannot be deleted from under it. */
    public static void claim(
            LeaderContext context, Site site, Optional<Origin> origin, long generation, Runnable then) {
        ControlState state = context.state();
        Optional<SavepointId> wanted = origin.map(Origin::savepoint);
        if (wanted.isPresent() && !wanted.equals(state.provenance().origin())) {
            origin.get()
                    .onRefused()
                    .accept("job " + context.topics().job() + " exists already, and did not start from savepoint "
                            + wanted.get() + "; give the new job a name of its own");
            return;
        }
        if (state.provenance().origin().isEmpty() || state.plan().number() > 0) {
            then.run();
            return;
        }
        SavepointId id = state.provenance().origin().get();
        Ports ports = context.ports();
        String instance = state.layout().instance();
        Optional<StoreMarker> marker = state.storeMarker();
        Repeats repeats = new Repeats(context, site, state.layout());
        boolean needsConsent = origin.filter(it -> !it.allowRepeats()).isPresent();
        // State that was moved to other partitions is in the job's own runs already.
        boolean readsIt = state.epochStates().stream()
                .flatMap(epochState -> epochState.closing().stream())
                .flatMap(start -> start.layers().stream())
                .anyMatch(layer -> id.owns(layer.run()));
        Tasks.Task<Optional<String>> task = () -> {
            if (marker.isPresent()) {
                marker.get().requireIn(ports.store());
            }
            Catalog catalog = new Catalog(ports.store());
            if (!readsIt && catalog.find(id).flatMap(Catalog.Entry::manifest).isEmpty()) {
                return Optional.empty();
            }
            Optional<String> damage = readsIt ? catalog.claim(id, instance, generation) : Optional.empty();
            if (damage.isPresent()) {
                return Optional.of(": " + damage.get() + ". Mend the savepoint, or start another job under a new name");
            }
            return repeats.becomeHeir(id).filter(_ -> needsConsent).map(risk -> " from savepoint " + id + ": " + risk);
        };
        context.decisions()
                .whenDurable(() -> new Backoff(ports.loop())
                        .<Optional<String>>persist(
                                answer -> ports.tasks()
                                        .submit(
                                                Tasks.Kind.UPKEEP,
                                                task,
                                                context.obstacle()
                                                        .watching("claim the savepoint to start from", answer)),
                                obstacle -> obstacle.map(why -> "the job cannot start" + why)
                                        .ifPresentOrElse(
                                                origin.map(Origin::onRefused).orElse(LOG::error), then)));
    }

    private static Optional<String> levelObstacle(Savepoint savepoint, JobTopology topology) {
        if (savepoint.featureLevel() <= topology.featureLevel()) {
            return Optional.empty();
        }
        return Optional.of(
                "it was made at feature level %d, and the job would start at level %d. Leave out --feature-level"
                        .formatted(savepoint.featureLevel(), topology.featureLevel()));
    }

    private static Optional<String> endObstacle(Job job, Savepoint savepoint, JobTopology layout, Until until) {
        return savepoint.parts().stream()
                .filter(part -> isPastItsEnd(job, part, savepoint.placeOf(part), layout, until))
                .findFirst()
                .map(part -> "its stage " + savepoint.placeOf(part).input().stage()
                        + " is past --until already. Take an earlier savepoint, or give a later end")
                .or(() -> savepoint.inputs().stream()
                        .filter(input -> until.mayBePassedInSteps(savepoint.takenMillis(), job, input.stage()))
                        .findFirst()
                        .map(input -> "its stage " + input.stage()
                                + " has steppingAtMost, so nothing shows whether it is past --until already."
                                + " Take a savepoint from over a minute before the end, or give a later end"));
    }

    private static boolean isPastItsEnd(
            Job job, Checkpoint part, Savepoint.Place place, JobTopology layout, Until until) {
        boolean isSameTopic = layout.inputs().stream()
                .anyMatch(input ->
                        place.input().topicId().equals(Optional.of(input.state().topicId())));
        List<Long> ends = isSameTopic ? until.endsOf(place.input().topic()) : List.of();
        return part.sources(place.partition()).anyMatch(source -> {
            Checkpoint read = part.in(source);
            long furthest = read.source().readEnds().stream()
                    .mapToLong(LeaderEpochEnd::offset)
                    .reduce(read.offset(), Math::max);
            return until.isPassedAt(read.watermark(), job, place.input().stage())
                    || (source.partition() < ends.size() && furthest > ends.get(source.partition()));
        });
    }

    private static Optional<String> obstacle(Job job, Origin origin, Savepoint savepoint) {
        List<String> stages = job.stages().stream().map(Stage::name).toList();
        List<String> saved =
                savepoint.inputs().stream().map(Savepoint.Input::stage).toList();
        if (!stages.equals(saved)) {
            return Optional.of(
                    "it has the stages %s, but the savepoint has %s. A stage that is to read another topic must keep its name, with named(...)"
                            .formatted(stages, saved));
        }
        SchemaHistory history = SchemaHistory.of(savepoint, writersOf(savepoint, origin));
        Vouching vouching = new Vouching(
                history.ofCodecs(),
                history.writers(),
                savepoint.writers(),
                savepoint.parts(),
                part -> savepoint.inputs().indexOf(savepoint.placeOf(part).input()));
        Code code = Code.of(job, origin.build(), origin.schema());
        Optional<String> misread =
                new ExampleValues(job).obstacleIn(history.ofCodecs().toBeDecodedBy(code));
        return Vouching.refusal(
                code,
                it -> history.obstacleTo(it)
                        .or(() -> CanonicalKeys.obstacle(it.schema(), history.writers())
                                .filter(_ -> savepoint.hasCanonicalKeys()))
                        .or(() -> misread)
                        .or(() -> vouching.doubtAbout(it))
                        .or(() -> vouching.doubtAboutHeldRecords(it)));
    }
}
