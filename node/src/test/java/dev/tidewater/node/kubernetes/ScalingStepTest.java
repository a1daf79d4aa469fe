package dev.tidewater.node.kubernetes;

import static dev.tidewater.node.kubernetes.ScalingStep.IDLE;
import static dev.tidewater.node.kubernetes.ScalingStep.NEEDED;
import static dev.tidewater.node.kubernetes.ScalingStep.WARM_SPARE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.node.kubernetes.Replicas.Pod;
import dev.tidewater.node.kubernetes.ScalingStep.Wish;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ScalingStepTest {
    private static final Wish ONLY_A = new Wish(1, Set.of("a"), Set.of());
    private static final Pod A = new Pod("a", true, NEEDED);
    private static final Pod RELEASED = new Pod("b", true, IDLE);

    @Test
    void itGrowsAtOnceEvenInARollout() {
        Replicas now = new Replicas("1", 1, true, List.of(new Pod("a", false, IDLE)));

        assertThat(ScalingStep.towards(new Wish(9, Set.of("a"), Set.of()), now).replicas())
                .isEqualTo(9);
    }

    @Test
    void itShrinksOnlyOnceKubernetesShowsTheCosts() {
        ScalingStep first = ScalingStep.towards(ONLY_A, settled(A, new Pod("b", true, NEEDED)));

        assertThat(first.replicas()).isEqualTo(2);
        assertThat(first.costs()).isEqualTo(Map.of("b", IDLE));
        assertThat(ScalingStep.towards(ONLY_A, settled(A, RELEASED)).replicas()).isEqualTo(1);
    }

    @Test
    void itKeepsEveryPodThatHasStateWhateverTheJobWants() {
        Replicas now = settled(A, new Pod("b", true, NEEDED), new Pod("c", true, IDLE));

        assertThat(ScalingStep.towards(new Wish(1, Set.of("a", "b"), Set.of()), now)
                        .replicas())
                .isEqualTo(2);
    }

    @Test
    void itWaitsWhileAPodWithStateIsNotReady() {
        ScalingStep step = ScalingStep.towards(ONLY_A, settled(new Pod("a", false, NEEDED), RELEASED));

        assertThat(step.replicas()).isEqualTo(2);
        assertThat(step.delay().orElseThrow()).startsWith("a has state and is not ready");
    }

    @Test
    void itWaitsForARollout() {
        assertThat(ScalingStep.towards(ONLY_A, new Replicas("1", 2, true, List.of(A, RELEASED)))
                        .replicas())
                .isEqualTo(2);
    }

    @Test
    void aWarmSpareOutlastsAColdOne() {
        Replicas now = settled(A, RELEASED, new Pod("c", true, IDLE));

        assertThat(ScalingStep.towards(new Wish(2, Set.of("a"), Set.of("c")), now)
                        .costs())
                .isEqualTo(Map.of("c", WARM_SPARE));
    }

    private static Replicas settled(Pod... pods) {
        return new Replicas("1", pods.length, false, List.of(pods));
    }
}
