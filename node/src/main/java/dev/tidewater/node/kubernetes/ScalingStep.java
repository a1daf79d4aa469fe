package dev.tidewater.node.kubernetes;

import dev.tidewater.node.kubernetes.Replicas.Pod;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * What to do to a Deployment now.
 *
 * @param costs the deletion costs that must change, by pod
 * @param delay why it keeps more replicas than the job wants
 */
record ScalingStep(int replicas, Map<String, Integer> costs, Optional<String> delay) {
    /** A worker that has ranges, or state that others still need. */
    static final int NEEDED = 2;

    static final int WARM_SPARE = 1;

    /** Kubernetes gives this cost to a pod without the annotation. */
    static final int IDLE = 0;

    /** @param pods how many the job wants, with its spares */
    record Wish(int pods, Set<String> needed, Set<String> warmSpares) {
        int costOf(Pod pod) {
            if (needed.contains(pod.name())) {
                return NEEDED;
            }
            return warmSpares.contains(pod.name()) ? WARM_SPARE : IDLE;
        }
    }

    static ScalingStep towards(Wish wish, Replicas now) {
        Map<String, Integer> costs = new TreeMap<>();
        for (Pod pod : now.pods()) {
            if (pod.deletionCost() != wish.costOf(pod)) {
                costs.put(pod.name(), wish.costOf(pod));
            }
        }
        List<Pod> needed =
                now.pods().stream().filter(pod -> wish.costOf(pod) == NEEDED).toList();
        int wanted = Math.max(wish.pods(), needed.size());
        if (wanted >= now.count()) {
            return new ScalingStep(wanted, costs, Optional.empty());
        }
        Optional<String> delay = obstacleToShrinking(now, needed, costs);
        return new ScalingStep(delay.isPresent() ? now.count() : wanted, costs, delay);
    }

    /** These are the cases in which Kubernetes would not go by the costs. */
    private static Optional<String> obstacleToShrinking(Replicas now, List<Pod> needed, Map<String, Integer> costs) {
        if (now.isRollingOut()) {
            return Optional.of("a rollout is under way, and each of its ReplicaSets would lose pods");
        }
        if (!costs.isEmpty()) {
            // The ReplicaSet's controller hears of pods and of replicas separately, so it gets a round for the costs.
            return Optional.of("the pods' deletion costs have just changed");
        }
        return needed.stream()
                .filter(pod -> !pod.isReady())
                .findFirst()
                .map(pod -> pod.name() + " has state and is not ready, so Kubernetes would delete it first");
    }
}
