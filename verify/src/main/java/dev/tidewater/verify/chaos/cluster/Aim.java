package dev.tidewater.verify.chaos.cluster;

import dev.tidewater.verify.chaos.clients.Autoscaler;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.clients.Status;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Finds the nodes that a target stands for, starting a move if it needs one. */
record Aim(Cluster cluster, Autoscaler autoscaler, RandomGenerator random) {
    private record Move(String from, String to) {}

    /** Empty if there is nothing of the kind just now. */
    List<Node> at(Fault.Target target) {
        Optional<Move> move = target.inMove ? startMove() : Optional.empty();
        Optional<Status> status = autoscaler.api().latest();
        List<String> owners = owners();
        return switch (target) {
            case A_WORKER -> some(1, named(owners));
            case A_THIRD_OF_THE_WORKERS -> some(Math.max(2, Math.ceilDiv(owners.size(), 3)), named(owners));
            case ALL_WORKERS -> cluster.workers;
            case OLD_OWNER -> named(move.map(Move::from).stream().toList());
            case NEW_OWNER -> named(move.map(Move::to).stream().toList());
            case BOTH_OWNERS ->
                named(move.map(both -> List.of(both.from(), both.to())).orElse(List.of()));
            case LEADER ->
                cluster.controllers.stream()
                        .filter(node -> status.map(Status::controller)
                                .equals(Optional.of(node.endpoint().toString())))
                        .toList();
            case ALL_CONTROLLERS -> cluster.controllers;
            case A_BROKER -> some(1, cluster.brokers);
            case ALL_BROKERS -> cluster.brokers;
            case STORE -> List.of();
        };
    }

    /** From one of the workers that have ranges to all of them. */
    List<Node> someOwners() {
        List<Node> owners = named(owners());
        return some(1 + random.nextInt(Math.max(1, owners.size())), owners);
    }

    private List<String> owners() {
        return autoscaler.api().latest().map(Status::workers).orElse(List.of()).stream()
                .map(Status.Worker::id)
                .toList();
    }

    /** Returns a moment into the move: mostly at the release or the first fetches, sometimes in the background copy. */
    private Optional<Move> startMove() {
        Optional<Status> before = autoscaler.api().status();
        if (before.isEmpty() || !autoscaler.move(random)) {
            return Optional.empty();
        }
        List<Move> moves = autoscaler
                .api()
                .status()
                .map(after -> movesBetween(before.get(), after))
                .orElse(List.of());
        Routine.sleep((long) (400 * Math.pow(random.nextDouble(), 3)));
        return some(1, moves).stream().findFirst();
    }

    private static List<Move> movesBetween(Status before, Status after) {
        List<Move> moves = new ArrayList<>();
        for (Status.Worker from : before.workers()) {
            for (Status.Worker to : after.workers()) {
                boolean gave = from.ranges().stream()
                        .anyMatch(range -> to.ranges().stream().anyMatch(range::overlaps));
                if (gave && !from.id().equals(to.id())) {
                    moves.add(new Move(from.id(), to.id()));
                }
            }
        }
        return moves;
    }

    private List<Node> named(List<String> ids) {
        Set<String> names = Set.copyOf(ids);
        return cluster.workers.stream()
                .filter(node -> names.contains(node.name()))
                .toList();
    }

    private <T> List<T> some(int count, List<T> choices) {
        List<T> shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }
}
