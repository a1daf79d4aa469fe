package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongBiFunction;

/** Trouble with single partitions, while their brokers serve all others. Each fault returns what ends it. */
public final class PartitionStalls {
    /** What becomes of a request, given how to carry it out and how to fail it. */
    private interface Stall {
        void take(Runnable request, Runnable failure);
    }

    private final World world;
    private final Map<Partition, List<Stall>> stalls = new HashMap<>();
    private final Set<Partition> shortOfReplicas = new HashSet<>();
    private ToLongBiFunction<Partition, byte[]> holds = (_, _) -> 0;

    PartitionStalls(World world) {
        this.world = world;
    }

    /** Its leader answers every question, but refuses what is published. */
    public Runnable loseReplicas(Partition partition) {
        shortOfReplicas.add(partition);
        return () -> shortOfReplicas.remove(partition);
    }

    /** @param nanosOfAppend for how long each append is held up on its way */
    public void holdAppends(ToLongBiFunction<Partition, byte[]> nanosOfAppend) {
        holds = nanosOfAppend;
    }

    long nanosToHold(Partition partition, byte[] record) {
        return holds.applyAsLong(partition, record);
    }

    boolean isShortOfReplicas(Partition partition) {
        return shortOfReplicas.contains(partition.withoutId());
    }

    /** Requests fail, as with no leader. */
    public Runnable fail(Partition partition) {
        return add(
                partition,
                (_, failure) -> world.timeline().after(world.dice().uniform(0, 200 * Timeline.MILLIS), failure));
    }

    /** Requests get no answer. The latest take effect when it ends, after their senders have given up. */
    public Runnable freeze(Partition partition) {
        Deque<Runnable> waiting = new ArrayDeque<>();
        Runnable end = add(partition, (request, _) -> {
            waiting.add(request);
            world.timeline().after(World.LONGEST_DELAY_NANOS, waiting::pollFirst);
        });
        return () -> {
            end.run();
            waiting.forEach(request -> world.timeline().after(world.hopNanos(), request));
            waiting.clear();
        };
    }

    public Runnable slowDown(Partition partition, long delayNanos) {
        return add(partition, (request, _) -> world.timeline().after(delayNanos, request));
    }

    void pass(Partition partition, Runnable request, Runnable failure) {
        List<Stall> inForce = stalls.isEmpty() ? List.of() : stalls.getOrDefault(partition.withoutId(), List.of());
        if (inForce.isEmpty()) {
            request.run();
        } else {
            inForce.getLast().take(request, failure);
        }
    }

    private Runnable add(Partition partition, Stall stall) {
        List<Stall> inForce = stalls.computeIfAbsent(partition, _ -> new ArrayList<>());
        inForce.add(stall);
        return () -> inForce.remove(stall);
    }
}
