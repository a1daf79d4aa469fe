package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.savepoints.SavepointSchedule;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.protocol.problem.StoreProblem;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.verify.sim.cluster.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job takes a savepoint every half minute, and keeps two. */
class SavepointScheduleTest extends StagedCounts {
    private static final int INTERVAL_SECONDS = 30;

    private final ObjectStore store = cluster.store().connect("operator");
    private final Catalog catalog = new Catalog(store);

    @BeforeEach
    void start() {
        cluster.takeSavepoints(new SavepointSchedule(Duration.ofSeconds(INTERVAL_SECONDS), 2));
        startAndCountTwo();
    }

    @Test
    void itKeepsItsPaceAndTheNewestThroughAChangeOfLeader() throws IOException {
        SavepointId first = ids().getFirst();
        restart(cluster.controllers());
        count(3 * INTERVAL_SECONDS + 10);

        assertThat(ids()).hasSize(2).doesNotContain(first);
        assertThat(store.list("deleted-savepoint.")).hasSize(2);
        assertThat(catalog.list()).allMatch(entry -> entry.condition() == Catalog.Condition.COMPLETE);
        assertThat(problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void itKeepsTheNewestWhateverTheClockSaidWhenEachWasTaken(long skewMillis) throws IOException {
        Set<SavepointId> taken = new LinkedHashSet<>(ids());
        for (long skew : List.of(0L, skewMillis, 0L)) {
            restart(cluster.controllers());
            cluster.controllers().forEach(controller -> controller.loop().setWallSkewMillis(skew));
            for (int second = 0; second < 3 * INTERVAL_SECONDS; second++) {
                pass(1);
                List<SavepointId> kept = catalog.list().stream()
                        .filter(entry -> entry.condition() == Catalog.Condition.COMPLETE)
                        .map(Catalog.Entry::id)
                        .toList();
                taken.addAll(kept);
                assertThat(taken).endsWith(kept.toArray(SavepointId[]::new));
            }
        }

        assertThat(taken).hasSizeGreaterThan(8);
        assertThat(ids()).hasSizeBetween(2, 3);
    }

    @Test
    void aClockThatGoesBackALittleDoesNotPutTheNextOff() throws IOException {
        SavepointId last = ids().getLast();

        cluster.controllers().forEach(controller -> controller.loop().setWallSkewMillis(-1000 * INTERVAL_SECONDS));
        pass(INTERVAL_SECONDS + 5);

        assertThat(ids().getLast()).isNotEqualTo(last);
    }

    @Test
    void itSparesAnOperatorsSavepointAndOneThatIsInUse() throws IOException {
        SavepointId inUse = ids().getFirst();
        assertThat(catalog.claim(inUse, "heir", 1)).isEmpty();
        operator.client().save("mine", _ -> {});
        pass(2);
        SavepointId mine = ids().getLast();
        pass(3 * INTERVAL_SECONDS + 10);
        assertThat(ids()).hasSize(4).contains(inUse, mine);

        catalog.release(inUse, "heir");
        pass(INTERVAL_SECONDS);
        assertThat(ids()).hasSize(3).contains(mine).doesNotContain(inUse);
    }

    @Test
    void aFailureIsReportedAndDeletesNothing() throws IOException {
        SavepointId first = ids().getFirst();
        cluster.workers().forEach(Machine::kill);
        pass(5 * INTERVAL_SECONDS);
        assertThat(operator.status().orElseThrow().has(StoreProblem.SAVEPOINT_SCHEDULE_FAILING))
                .isTrue();
        assertThat(ids()).containsExactly(first);

        cluster.workers().forEach(cluster::boot);
        pass(2 * INTERVAL_SECONDS);
        assertThat(problems()).isEmpty();
    }

    private List<SavepointId> ids() throws IOException {
        return catalog.list().stream().map(Catalog.Entry::id).toList();
    }
}
