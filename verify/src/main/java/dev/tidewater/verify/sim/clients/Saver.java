package dev.tidewater.verify.sim.clients;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.SaveObserver;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.SaveSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks for savepoints at any moment, gives some up, and follows them in the control log. */
public final class Saver {
    private static final Logger LOG = LoggerFactory.getLogger(Saver.class);

    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final Cluster cluster;
    private final SaveObserver observer;
    private final SimLoop loop;
    private final Client client;
    private final Catalog catalog;
    private final double drawOutChance;
    private final List<SavepointId> done = new ArrayList<>();
    private @Nullable SavepointId underWay;
    private final boolean stopsTheJob;
    private Optional<Stop> jobStop = Optional.empty();
    private boolean copying;
    private boolean drawingOut;
    private boolean stopped;

    /** @param stopsTheJob whether some of the savepoints are to stop the job, the last at the latest */
    public Saver(World world, Scenario scenario, Cluster cluster, SaveObserver observer, boolean stopsTheJob) {
        this.stopsTheJob = stopsTheJob;
        this.scenario = scenario;
        this.world = world;
        this.dice = world.dice().fork();
        this.cluster = cluster;
        this.observer = observer;
        this.loop = new SimLoop(world, "saver");
        this.client = cluster.connect(loop);
        this.catalog = new Catalog(store());
        this.drawOutChance = dice.pick(List.of(0.0, 0.2, 0.8));
        cluster.overhearControllers((controller, message) -> {
            if (message instanceof Message.Call call && call.request() instanceof Request.Cut cut && cut.pause()) {
                drawOutTheCut(controller);
            }
        });
    }

    public ObjectStore store() {
        return cluster.store().connect(loop.host());
    }

    public void start() {
        loop.schedule(dice.spread(50 * Timeline.MILLIS, 3 * Timeline.SECONDS), () -> {
            if (stopped) {
                return;
            }
            if (underWay != null && dice.chance(0.1)) {
                client.saves(new Request.AbandonSave(underWay), _ -> {});
            } else {
                save();
            }
            start();
        });
    }

    public boolean isJobStoppedForGood() {
        return jobStop.filter(Stop::isFinal).isPresent();
    }

    public void onMove() {
        if (!stopped && dice.chance(0.1)) {
            loop.schedule(dice.uniform(0, 50 * Timeline.MILLIS), this::save);
        }
    }

    public void onDecision(ControlEvent event) {
        switch (event) {
            case ControlEvent.SaveBegun begun -> {
                underWay = begun.id();
                observer.onBegun(begun.id());
            }
            case ControlEvent.StopChanged(Stop stop) -> onStopChanged(stop);
            case ControlEvent.Planned _
            when isJobStopped() && underWay == null -> world.coverage().reached(SaveSituation.MOVE_WHILE_STOPPED);
            case ControlEvent.SaveCut _ -> {
                copying = true;
                observer.onCut(Objects.requireNonNull(underWay));
            }
            case ControlEvent.SaveEnded(Optional<String> failure, boolean _) -> {
                LOG.info("savepoint {} has ended: {}", underWay, failure);
                world.coverage().reached(failure.isPresent() ? SaveSituation.FAILED : SaveSituation.COMPLETE);
                if (failure.isEmpty()) {
                    done.add(Objects.requireNonNull(underWay));
                }
                if (isJobStopped() && !jobStop.orElseThrow().isFinal()) {
                    world.coverage().reached(SaveSituation.STOP_UNDONE);
                    jobStop = Optional.empty();
                }
                underWay = null;
                copying = false;
            }
            case ControlEvent.Planned planned
            when underWay != null && !planned.moves().isEmpty() ->
                world.coverage().reached(copying ? SaveSituation.MOVE_WHILE_COPYING : SaveSituation.MOVE_WHILE_CUTTING);
            case ControlEvent.TermEnded _
            when copying -> world.coverage().reached(SaveSituation.TERM_ENDED_WHILE_COPYING);
            default -> {}
        }
    }

    /** Whether some stage processes nothing, as far as the control log says. */
    public boolean isJobStopped() {
        return jobStop.filter(stop -> stop.stages() > 0).isPresent();
    }

    private void onStopChanged(Stop stop) {
        jobStop = Optional.of(stop);
        if (!stopped && stop.isFinal()) {
            world.coverage().reached(SaveSituation.STOPPED_IN_THE_STORM);
        } else if (!stopped && dice.chance(0.15)) {
            loop.schedule(
                    dice.uniform(0, 100 * Timeline.MILLIS),
                    () -> client.saves(new Request.AbandonSave(stop.savepoint()), _ -> {}));
        }
    }

    public void stop() {
        stopped = true;
    }

    /** Once the faults have stopped, one under way must end and one more must succeed. Returns all that did. */
    public List<Savepoint> finish(Patience patience) {
        awaitEnd(patience);
        int before = done.size();
        save();
        patience.await(
                "a savepoint of a quiet job",
                () -> done.size() > before ? Optional.empty() : Optional.of("none was completed"));
        return done.stream().map(this::manifestOf).toList();
    }

    public void awaitEnd(Patience patience) {
        world.timeline().runFor(World.LONGEST_DELAY_NANOS);
        patience.await(
                "the savepoint under way", () -> Optional.ofNullable(underWay).map(id -> id + " has not ended"));
    }

    /** Nothing may be left of those that failed, nor of copies that were made in vain. */
    public void awaitSweep(Patience patience, List<Savepoint> complete) {
        Set<String> wanted = complete.stream()
                .flatMap(it -> it.runs().stream())
                .map(SstFile::name)
                .collect(Collectors.toSet());
        patience.await(
                "the sweep",
                () -> cluster.store().names().stream()
                        .filter(name ->
                                name.startsWith("savepoint.") && name.endsWith(".run") && !wanted.contains(name))
                        .map(name -> "the store still has " + name)
                        .findFirst());
    }

    /** Asks that a savepoint's job let go of it. Returns why that could not be asked, if it could not. */
    public Optional<String> detach(SavepointId id) {
        try {
            if (catalog.find(id).flatMap(Catalog.Entry::manifest).isPresent()) {
                catalog.detach(id);
                return Optional.empty();
            }
            return Optional.of("its manifest cannot be read");
        } catch (IOException e) {
            return Optional.of(e.toString());
        }
    }

    /** Returns why it was not deleted, if it was not. */
    public Optional<String> delete(SavepointId id) {
        try {
            Optional<String> refusal = catalog.delete(catalog.find(id).orElseThrow(), false);
            if (refusal.isEmpty() && catalog.find(id).isPresent()) {
                throw new Violation("P10", "something is left of " + id + " after its deletion");
            }
            return refusal;
        } catch (IOException e) {
            return Optional.of(e.toString());
        }
    }

    /**
     * Makes a step of a cut slow, though not so slow that it times out. Pauses then run out, or their ranges move, while the
     * later stages are still to be cut.
     */
    private void drawOutTheCut(Machine controller) {
        if (stopped || drawingOut || !dice.chance(drawOutChance)) {
            return;
        }
        world.coverage().reached(SaveSituation.CUT_DRAWN_OUT);
        drawingOut = true;
        if (dice.chance(0.2)) {
            loop.run(() -> client.command(new Command.Rescale(dice.between(1, 6)), _ -> {}));
        }
        long timeoutNanos = scenario.settings().failureTimeout().toNanos();
        Runnable resume = controller.loop().pause();
        world.timeline().after(dice.uniform(timeoutNanos / 10, 9 * timeoutNanos / 10), () -> {
            drawingOut = false;
            resume.run();
        });
    }

    private void save() {
        boolean stop = stopsTheJob && !isJobStopped() && (stopped || dice.chance(0.5));
        client.save("", stop, answer -> LOG.info("asked for a savepoint: {}", answer));
    }

    private Savepoint manifestOf(SavepointId id) {
        try {
            Optional<Catalog.Entry> entry = catalog.find(id);
            return entry.filter(it -> it.condition() == Catalog.Condition.COMPLETE)
                    .flatMap(Catalog.Entry::manifest)
                    .orElseThrow(() -> new Violation("P10", id + " was called complete, but the store has " + entry));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
