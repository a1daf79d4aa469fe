package dev.tidewater.engine.port;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Whether this node gets through to some partitions. It probes each now and then, for as long as somebody asks about it. */
public final class Reachability {
    private static final int INTERVALS_REMEMBERED = 10;

    /** How the last probe of one partition went. A refusal is neither, since every node would get it. */
    private static final class Probes {
        long askedNanos;
        boolean reached;
        boolean unreached;
    }

    private final Loop loop;
    private final Duration interval;
    private final BiConsumer<Partition, Consumer<Result<Log.Extent>>> probe;
    private final Map<Partition, Probes> byPartition = new HashMap<>();

    public Reachability(Loop loop, Duration interval, BiConsumer<Partition, Consumer<Result<Log.Extent>>> probe) {
        this.loop = loop;
        this.interval = interval;
        this.probe = probe;
    }

    public boolean reaches(Partition partition) {
        return ask(partition).reached;
    }

    public boolean failsToReach(Partition partition) {
        return ask(partition).unreached;
    }

    private Probes ask(Partition partition) {
        Probes probes = byPartition.computeIfAbsent(partition, _ -> {
            Probes first = new Probes();
            loop.schedule(0, () -> probe(partition, first));
            return first;
        });
        probes.askedNanos = loop.nanos();
        return probes;
    }

    private void probe(Partition partition, Probes probes) {
        if (loop.nanos() - probes.askedNanos > INTERVALS_REMEMBERED * interval.toNanos()) {
            byPartition.remove(partition);
            return;
        }
        probe.accept(partition, result -> {
            probes.reached = result instanceof Result.Ok;
            probes.unreached =
                    result instanceof Result.Failed<Log.Extent> failed && failed.fault() == Result.Fault.UNAVAILABLE;
            loop.schedule(interval, () -> probe(partition, probes));
        });
    }
}
