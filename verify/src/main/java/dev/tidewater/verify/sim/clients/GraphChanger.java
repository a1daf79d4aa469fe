package dev.tidewater.verify.sim.clients;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.LoggedGraph;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Relay;
import dev.tidewater.verify.sim.world.SaveSituation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Changes the {@link Relay} job's graph as an operator does by hand. It gives the last controller the new code and starts enough new
 * workers. Once the job has changed, it gives the other controllers that code too.
 */
public final class GraphChanger {
    private static final long POLL_NANOS = 300 * Timeline.MILLIS;

    private final World world;
    private final Cluster cluster;
    private final Partitioner partitioner;
    private final Consumer<Relay.Shape> onChanged;
    private final Map<Machine, Relay.Shape> installed = new HashMap<>();
    private Relay.Shape present;
    private Optional<Relay.Shape> next = Optional.empty();
    private List<String> drops = Relay.Shape.DROPS;
    private InputStarts starts = InputStarts.NONE;
    private int wantedWorkers = 1;
    private int started;

    public GraphChanger(
            World world, Cluster cluster, Partitioner partitioner, Relay.Shape first, Consumer<Relay.Shape> onChanged) {
        this.world = world;
        this.cluster = cluster;
        this.partitioner = partitioner;
        this.present = first;
        this.onChanged = onChanged;
        onChanged.accept(first);
        cluster.deployEach(machine -> buildOf(installed.computeIfAbsent(machine, _ -> present)), this::onRefusal);
        Stream.of(Relay.EXTRAS, Relay.SIDES.topic(), Relay.ECHOES.topic()).forEach(topic -> create(topic, 2));
    }

    /** Sets the options of the controllers that start from now on. */
    public void give(List<String> agreedDrops, InputStarts inputStarts) {
        drops = agreedDrops;
        starts = inputStarts;
    }

    public void begin(Relay.Shape shape) {
        boolean wasIdle = next.isEmpty();
        next = Optional.of(shape);
        Cluster.TOPICS
                .outputsOf(Relay.job(shape, partitioner))
                .forEach(topic -> create(topic, 1 + shape.version() % 3));
        install(cluster.controllers().getLast(), shape);
        if (wasIdle) {
            keepWorkers(shape.version());
        }
    }

    public Relay.Shape present() {
        return present;
    }

    public boolean isChanging() {
        return next.isPresent();
    }

    public List<Machine> workersOf(int version) {
        return cluster.workers().stream()
                .filter(worker -> installed.getOrDefault(worker, present).version() == version)
                .toList();
    }

    public void onDecision(ControlEvent event) {
        if (event instanceof ControlEvent.Planned planned) {
            wantedWorkers = planned.plan().wantedWorkers();
        } else if (event instanceof ControlEvent.GraphDraining(Optional<LoggedGraph.Drain> drain) && drain.isEmpty()) {
            world.coverage().reached(SaveSituation.GRAPH_CHANGE_CALLED_OFF);
        } else if (event instanceof ControlEvent.GraphChanged) {
            world.coverage().reached(SaveSituation.GRAPH_CHANGED);
            present = next.orElseThrow(() -> new Violation("P18", "the graph has changed unasked"));
            next = Optional.empty();
            onChanged.accept(present);
            List<Machine> others =
                    cluster.controllers().subList(0, cluster.controllers().size() - 1);
            Relay.Shape shape = present;
            world.timeline().after(0, () -> others.forEach(controller -> install(controller, shape)));
        }
    }

    private void keepWorkers(int version) {
        if (next.filter(shape -> shape.version() == version).isEmpty()) {
            return;
        }
        while (workersOf(version).size() < wantedWorkers) {
            add(next.orElseThrow());
        }
        // An operator's order may have released the last of the old code in favour of one that died.
        if (workersOf(present.version()).isEmpty()) {
            add(present);
        }
        world.timeline().after(POLL_NANOS, () -> keepWorkers(version));
    }

    private void add(Relay.Shape shape) {
        Relay.Shape usual = present;
        present = shape;
        cluster.addWorker("g" + ++started);
        present = usual;
    }

    private void install(Machine controller, Relay.Shape shape) {
        installed.put(controller, shape);
        controller.kill();
        cluster.boot(controller);
    }

    private void create(String topic, int partitions) {
        if (cluster.kafka().partitions(topic).isEmpty()) {
            cluster.kafka().grow(topic, partitions);
        }
    }

    private Cluster.Build buildOf(Relay.Shape shape) {
        String name = String.valueOf(shape.version());
        return new Cluster.Build(
                Relay.job(shape, partitioner), name, _ -> {}, new Orders(name, shape.version(), drops, starts));
    }

    private void onRefusal(String build, String why) {
        if (Integer.parseInt(build) >= present.version()) {
            throw new Violation("P18", "graph " + build + " was refused: " + why);
        }
    }
}
