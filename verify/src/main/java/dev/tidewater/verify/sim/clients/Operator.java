package dev.tidewater.verify.sim.clients;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.CommittedOffsets;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Move;
import dev.tidewater.verify.sim.cluster.Order;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the job, watches its status and gives it orders, with no regard for whether it is ready for them. */
public final class Operator {
    private static final Logger LOG = LoggerFactory.getLogger(Operator.class);
    private static final long POLL_NANOS = 200 * MILLIS;
    private static final int MAX_WORKERS = 8;

    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final Cluster cluster;
    private final Supplier<Optional<Move>> lastMove;
    private final SimLoop loop;
    private final Client client;
    private Optional<JobStatus> status = Optional.empty();
    private long pollNanos = POLL_NANOS;
    private boolean stopped;

    public Operator(World world, Scenario scenario, Cluster cluster, Supplier<Optional<Move>> lastMove) {
        this(world, scenario, cluster, lastMove, "operator");
    }

    public Operator(World world, Scenario scenario, Cluster cluster, Supplier<Optional<Move>> lastMove, String host) {
        this.world = world;
        this.dice = world.dice().fork();
        this.scenario = scenario;
        this.cluster = cluster;
        this.lastMove = lastMove;
        this.loop = new SimLoop(world, host);
        this.client = cluster.connect(loop);
    }

    public void start() {
        poll();
        startJob();
    }

    /** Instead of {@link #start}: only follows the status. */
    public void watch() {
        poll();
    }

    public void watch(long intervalNanos) {
        pollNanos = intervalNanos;
        poll();
    }

    /** Gives no more orders, but goes on watching. */
    public void stop() {
        stopped = true;
    }

    /** Empty if the last request for it failed. */
    public Optional<JobStatus> status() {
        return status;
    }

    public Client client() {
        return client;
    }

    private void poll() {
        client.status(result -> {
            status = result instanceof Result.Ok<JobStatus>(JobStatus fresh) ? Optional.of(fresh) : Optional.empty();
            loop.schedule(pollNanos, this::poll);
        });
    }

    private void startJob() {
        client.command(new Command.Rescale(scenario.workers()), result -> {
            if (result instanceof Result.Ok<Verdict>(Verdict.Planned _)) {
                orderLater();
            } else {
                loop.schedule(100 * MILLIS, this::startJob);
            }
        });
    }

    private void orderLater() {
        later(2 * scenario.orderGapNanos(), () -> {
            Order order = dice.pick(scenario.orders());
            world.coverage().reached(order);
            give(order);
            orderLater();
        });
    }

    public void give(Order order) {
        switch (order) {
            case RESCALE -> rescale(dice.between(1, 6));
            case RESCALE_AHEAD_OF_WORKERS -> {
                int workers = dice.between(2, MAX_WORKERS);
                send(new Command.Rescale(workers));
                later(1000 * MILLIS, () -> cluster.ensureWorkers(workers));
            }
            case MORE_WORKERS_THAN_PARTITIONS -> rescale(scenario.partitions() + dice.between(1, 3));
            case FLAP -> flap(dice.between(2, 6), dice.between(1, 3), dice.between(4, 6));
            case DRAIN_NEW_OWNER -> {
                give(dice.chance(0.5) ? Order.DRAIN : Order.RESCALE);
                later(
                        300 * MILLIS,
                        () -> lastMove.get()
                                .ifPresent(
                                        move -> send(new Command.Drain(move.to().id()))));
            }
            case DRAIN -> {
                List<Machine> workers = cluster.workers();
                if (!workers.isEmpty()) {
                    send(new Command.Drain(String.valueOf(dice.pick(workers).workerId())));
                }
            }
            case SPLIT -> {
                List<RangeStatus> ranges = ranges();
                boolean named = !ranges.isEmpty() && dice.chance(0.6);
                send(new Command.Split(
                        named ? Optional.of(dice.pick(ranges).range().toString()) : Optional.empty()));
            }
            case MERGE ->
                send(new Command.Merge(
                        dice.chance(0.7) ? Optional.of((long) dice.below(scenario.partitions())) : Optional.empty()));
            case SPLIT_THEN_MERGE -> {
                give(Order.SPLIT);
                later(400 * MILLIS, () -> give(Order.MERGE));
            }
            case REBALANCE -> send(new Command.Rebalance());
            case TRIM_INPUT -> trimInput();
        }
    }

    private void rescale(int workers) {
        cluster.ensureWorkers(workers);
        later(200 * MILLIS, () -> send(new Command.Rescale(workers)));
    }

    private void flap(int turns, int from, int to) {
        cluster.ensureWorkers(to);
        send(new Command.Rescale(to));
        if (turns > 1) {
            later(200 * MILLIS, () -> flap(turns - 1, to, from));
        }
    }

    /** Goes by the status alone, which shows that the offsets in it are safe to rely on. */
    public void trimInput() {
        for (int i = 0; i < scenario.partitions(); i++) {
            int partition = i;
            List<RangeStatus> parts = ranges().stream()
                    .filter(range -> range.range().partition() == partition)
                    .filter(range -> range.phase() != RangeStatus.Phase.WAITING)
                    .toList();
            if (parts.stream().mapToLong(part -> part.range().slice().width()).sum() == Keys.HASH_LIMIT) {
                // Once the topic has grown, other ranges read this partition too.
                long offset = parts.stream().allMatch(part -> part.sources().isEmpty())
                        ? parts.stream().mapToLong(RangeStatus::offset).min().orElseThrow()
                        : CommittedOffsets.in(status.orElseThrow())
                                .getOrDefault(new Partition(Ledger.INPUT, partition), 0L);
                LOG.info("trimming input partition {} to {}", partition, offset);
                cluster.kafka().partitions(Ledger.INPUT).get(partition).trim(offset);
            }
        }
    }

    private List<RangeStatus> ranges() {
        return status.stream()
                .flatMap(job -> job.workers().stream())
                .flatMap(worker -> worker.ranges().stream())
                .toList();
    }

    private void send(Command command) {
        LOG.info("ordering {}", command);
        client.command(command, verdict -> LOG.info("{}: {}", command, verdict));
    }

    private void later(long mostNanos, Runnable action) {
        loop.schedule(dice.uniform(0, mostNanos), () -> {
            if (!stopped) {
                action.run();
            }
        });
    }
}
