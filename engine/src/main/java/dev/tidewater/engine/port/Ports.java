package dev.tidewater.engine.port;

import java.util.random.RandomGenerator;

/** One node's view of the world. */
public record Ports(
        Loop loop,
        Log log,
        Network network,
        Tasks tasks,
        Disk disk,
        ObjectStore store,
        RandomGenerator random,
        CoverageSink witness) {

    public Ports(
            Loop loop, Log log, Network network, Tasks tasks, Disk disk, ObjectStore store, RandomGenerator random) {
        this(loop, log, network, tasks, disk, store, random, rare -> {});
    }

    public Ports withLog(Log other) {
        return new Ports(loop, other, network, tasks, disk, store, random, witness);
    }

    public Ports withNetwork(Network other) {
        return new Ports(loop, log, other, tasks, disk, store, random, witness);
    }

    public Ports withDisk(Disk other) {
        return new Ports(loop, log, network, tasks, other, store, random, witness);
    }

    public Ports withStore(ObjectStore other) {
        return new Ports(loop, log, network, tasks, disk, other, random, witness);
    }
}
