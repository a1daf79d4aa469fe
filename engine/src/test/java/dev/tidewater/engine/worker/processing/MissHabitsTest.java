package dev.tidewater.engine.worker.processing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.PageQuery;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissHabitsTest {
    private static final PageQuery HEAD = missOf("head");
    private static final PageQuery DAY = missOf("day");
    private static final PageQuery WEEK = missOf("week");

    private final MissHabits habits = new MissHabits();

    @Test
    void whatFollowsAnyMissOfMostEventsIsGuessedUntilItStops() {
        learn(2, HEAD, DAY, WEEK);
        assertThat(habits.followersOf(HEAD)).extracting(PageQuery::from).containsExactly(DAY.from(), WEEK.from());
        assertThat(habits.followersOf(DAY)).extracting(PageQuery::from).containsExactly(WEEK.from());

        learn(2, HEAD);
        assertThat(habits.followersOf(HEAD)).isEmpty();
    }

    @Test
    void aRowOfRareEventsIsNoHabit() {
        learn(3000, HEAD);
        learn(40, HEAD, missOf("history"));
        assertThat(habits.followersOf(HEAD)).isEmpty();
    }

    private void learn(int events, PageQuery... misses) {
        for (int i = 0; i < events; i++) {
            habits.learn(List.of(misses));
        }
    }

    private static PageQuery missOf(String state) {
        byte[] start = CellNames.startOf(state);
        return new PageQuery(new byte[] {1}, start, CellNames.endOfState(start), 64);
    }
}
