package dev.tidewater.verify.chaos.cluster;

import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Does each harm, and returns what undoes it. */
record Sabotage(Cluster cluster, Recorder recorder, RandomGenerator random) {
    Repair harmStore(Fault.Harm harm) throws IOException {
        return switch (harm) {
            case TAKE_DOWN -> cluster.store.relay().takeDown();
            case SLOW_DOWN -> cluster.store.relay().slowDown(random.nextInt(50, 2000));
            // Mended afterwards: with no good copy left a range must wait, and never guess.
            case FLIP_BITS -> LiveFiles.flipBits(cluster.store.objects(), random);
            default -> throw new IllegalArgumentException("the store cannot suffer " + harm);
        };
    }

    Repair harm(Node node, Fault.Harm harm) throws IOException {
        return switch (harm) {
            case KILL -> kill(node);
            case WIPE -> wipe(node);
            case TERMINATE -> {
                Optional<Process> _ = node.terminate();
                yield () -> {};
            }
            case PAUSE -> {
                node.signal("STOP");
                yield () -> node.signal("CONT");
            }
            case FLIP_BITS -> {
                Repair _ = LiveFiles.flipBits(node.directory(), random);
                yield () -> {};
            }
            case FILL_DISK -> cluster.sandbox.orElseThrow().fill(node.directory());
            case CUT_FROM_WORKERS -> cut(node, endpoints(cluster.workers));
            case CUT_FROM_CONTROLLERS -> cut(node, endpoints(cluster.controllers));
            case CUT_FROM_KAFKA -> cut(node, endpoints(cluster.brokers).skip(random.nextBoolean() ? 0 : 2));
            case CUT_FROM_STORE -> cut(node, store());
            case CUT_FROM_ALL -> cut(node, Stream.concat(endpoints(cluster.nodes()), store()));
            case TAKE_DOWN, SLOW_DOWN -> throw new IllegalArgumentException(node + " cannot suffer " + harm);
        };
    }

    /** A broker keeps its disk: one that votes with an older one is beyond Kafka's own fault model. */
    private Repair kill(Node node) throws IOException {
        node.kill();
        if (cluster.workers.contains(node)) {
            changeDisk(node);
        }
        return node::start;
    }

    private Repair wipe(Node node) throws IOException {
        node.kill();
        Shell.run("find \"$1\" -mindepth 1 -delete", node.directory());
        return cluster.brokers.contains(node) ? new Refill(cluster, node, recorder) : node::start;
    }

    private void changeDisk(Node worker) throws IOException {
        Path disk = worker.directory();
        Path older = Files.createDirectories(disk.resolveSibling(worker.name() + ".older"));
        switch (random.nextInt(3)) {
            case 0 -> {
                recorder.note(worker + " keeps its disk");
                copy(disk, older);
            }
            case 1 -> {
                recorder.note(worker + " gets the disk that it had when it last kept it");
                copy(older, disk);
            }
            default -> {
                recorder.note(worker + " loses its disk");
                Shell.run("find \"$1\" -mindepth 1 -delete", disk);
            }
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        Shell.run("find \"$2\" -mindepth 1 -delete; cp -R \"$1/.\" \"$2\"", from, to);
    }

    private Repair cut(Node node, Stream<Endpoint> from) throws IOException {
        List<Endpoint> others =
                from.filter(other -> !other.equals(node.endpoint())).toList();
        Sandbox.Direction direction = Sandbox.Direction.values()[random.nextInt(Sandbox.Direction.values().length)];
        recorder.note(node + " is cut " + direction + " from " + others.size() + " others");
        return cluster.sandbox.orElseThrow().cut(node, others, direction);
    }

    private Stream<Endpoint> store() {
        return Stream.of(cluster.store.relay().endpoint());
    }

    private static Stream<Endpoint> endpoints(List<Node> nodes) {
        return nodes.stream().map(Node::endpoint);
    }
}
