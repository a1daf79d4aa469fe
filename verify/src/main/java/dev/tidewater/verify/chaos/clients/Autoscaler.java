package dev.tidewater.verify.chaos.clients;

import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Rescales and repartitions the job for no reason, and sometimes flaps faster than a move can finish. */
public record Autoscaler(JobApi api, int fewestWorkers, int mostWorkers) {
    public void act(RandomGenerator random) {
        if (random.nextInt(6) > 0) {
            move(random);
            return;
        }
        for (int flap = random.nextInt(3, 8); flap > 0; flap--) {
            api.rescale(flap % 2 == 0 ? mostWorkers : fewestWorkers);
            Routine.sleep(random.nextInt(300));
        }
    }

    /** Asks for one plan, and says whether it was made. */
    public boolean move(RandomGenerator random) {
        Optional<Status> known = api.latest().filter(status -> !status.ranges().isEmpty());
        if (known.isEmpty()) {
            return false;
        }
        Status status = known.get();
        return switch (random.nextInt(10)) {
            case 0 -> api.repartition("split", Optional.empty());
            case 1 ->
                api.repartition(
                        "split", Optional.of(any(status.ranges(), random).range()));
            case 2 ->
                api.repartition(
                        "merge", Optional.of("" + any(status.ranges(), random).partition()));
            case 3 -> api.repartition(random.nextBoolean() ? "merge" : "rebalance", Optional.empty());
            case 4 ->
                api.repartition(
                        "drain", Optional.of(any(status.workers(), random).id()));
            default -> api.rescale(anotherSize(status.wantedWorkers(), random));
        };
    }

    private int anotherSize(int present, RandomGenerator random) {
        int size = random.nextInt(fewestWorkers, mostWorkers + 1);
        return size != present ? size : size == mostWorkers ? fewestWorkers : mostWorkers;
    }

    private static <T> T any(List<T> choices, RandomGenerator random) {
        return choices.get(random.nextInt(choices.size()));
    }
}
