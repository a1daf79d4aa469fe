package dev.tidewater.verify.suite;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.verify.suite.Batch.Kind;
import dev.tidewater.verify.suite.Schedule.Start;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lays out the project's real batches on machines of several sizes. */
class ScheduleTest {
    private static final int AMPLE_MEMORY = 10;

    private static List<Batch> batches;

    @BeforeAll
    static void findTheBatches() throws IOException {
        batches = Batch.findAll(Path.of(System.getProperty("tidewater.home")), (_, _) -> true);
    }

    @ParameterizedTest
    @CsvSource({"2, 10", "8, 10", "32, 1"})
    void aSmallMachineGivesAllItHasToOneBatchAtATime(int count, int lanes) {
        Schedule schedule = new Schedule(cores(count), lanes, batches);

        for (Batch batch : batches) {
            assertThat(schedule.next()).containsExactly(new Start(batch, cores(count)));
            assertThat(schedule.next()).isEmpty();
            schedule.ended(batch);
        }
        assertThat(schedule.isOver()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"10, 10", "16, 10", "16, 2", "32, 10", "32, 3", "64, 10"})
    void inWhateverOrderBatchesEndEachRunsOnceAndNoLaneHasANeighbour(int count, int mostLanes) {
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            Schedule schedule = new Schedule(cores(count), mostLanes, batches);
            List<Start> running = new ArrayList<>();
            List<String> ended = new ArrayList<>();
            while (!schedule.isOver()) {
                List<Integer> sharedBefore = schedule.sharedCores();
                running.addAll(schedule.next());

                List<Start> lanes = lanesOf(running);
                List<Integer> taken = new ArrayList<>(schedule.sharedCores());
                lanes.forEach(lane -> taken.addAll(lane.cores()));
                assertThat(taken).doesNotHaveDuplicates().isSubsetOf(cores(count));
                assertThat(schedule.sharedCores()).containsAll(sharedBefore);
                assertThat(lanes)
                        .hasSizeLessThanOrEqualTo(mostLanes)
                        .allMatch(lane -> lane.cores().size() == (lane.batch().isChaos() ? 8 : 5));
                assertThat(running)
                        .isNotEmpty()
                        .hasSizeLessThanOrEqualTo(lanes.size() + mostLanes)
                        .allMatch(start -> start.batch().needsALane()
                                || schedule.sharedCores().containsAll(start.cores()));

                Batch batch = running.remove(random.nextInt(running.size())).batch();
                schedule.ended(batch);
                ended.add(batch.name());
            }
            assertThat(ended)
                    .doesNotHaveDuplicates()
                    .containsExactlyInAnyOrderElementsOf(
                            batches.stream().map(Batch::name).toList());
        }
    }

    @Test
    void onThirtyTwoCoresChaosAndTheLongSearchesStartFirstAndFiveLanesFollow() {
        Schedule schedule = new Schedule(cores(32), AMPLE_MEMORY, batches);
        List<Start> running = new ArrayList<>(schedule.next());

        assertThat(lanesOf(running)).extracting(lane -> lane.cores().size()).containsExactly(8, 8, 5, 5);
        assertThat(running)
                .extracting(start -> start.batch().name())
                .contains("verify.PlantedBugsIT", "verify.SimulationTest");

        for (Start chaos : lanesOf(running).subList(0, 2)) {
            running.remove(chaos);
            schedule.ended(chaos.batch());
            running.addAll(schedule.next());
        }
        assertThat(lanesOf(running)).hasSize(5);
        assertThat(schedule.sharedCores()).hasSize(7);
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 32})
    void theSearchesGetEveryCoreOnceTheLanesHaveNoMoreToRun(int count) {
        Schedule schedule = new Schedule(cores(count), AMPLE_MEMORY, batches);
        List<Start> lanes = new ArrayList<>(lanesOf(schedule.next()));
        while (!lanes.isEmpty()) {
            schedule.ended(lanes.removeFirst().batch());
            lanes.addAll(lanesOf(schedule.next()));
        }

        assertThat(schedule.sharedCores()).isEqualTo(cores(count));
    }

    @Test
    void aBatchIsKnownByWhatItNeeds() {
        assertThat(batches).filteredOn(Batch::downloads).extracting(Batch::name).containsExactly("node.StarterIT");
        assertThat(batches)
                .filteredOn(Batch::isOrdered)
                .extracting(Batch::name)
                .contains("node.BlockedJobIT")
                .doesNotContain("node.StarterIT", "verify.unit");
        assertThat(batches)
                .filteredOn(batch -> batch.kind() == Kind.SEARCH)
                .extracting(Batch::name)
                .contains("verify.ModelsIT", "verify.PlantedBugsIT", "verify.SimulationTest");
    }

    private static List<Start> lanesOf(List<Start> starts) {
        return starts.stream().filter(start -> start.batch().needsALane()).toList();
    }

    /** Not from 0 and not in a row, as when the runner is itself started under {@code taskset}. */
    private static List<Integer> cores(int count) {
        return IntStream.range(0, count).mapToObj(i -> 3 + 2 * i).toList();
    }
}
