package dev.tidewater.engine.worker;

import dev.tidewater.engine.cell.PageQuery;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Guesses which misses will follow one. An event finds its misses one at a time, each at the price of an abandoned call
 * and a round trip, but keys tend to do the same thing at the same time: when an hour turns, they all read the same few
 * old cells. So what followed a miss for the last two keys watched is loaded with it for the next.
 */
final class MissHabits {
    private static final int MOST_HABITS = 32;
    private static final int MOST_FOLLOWERS = 8;

    /** A guess that is always loaded is never seen to be needless, so some keys go without and are watched. */
    private static final int WATCH_ONE_IN = 16;

    private static final class Habit {
        List<PageQuery> lastFollowers = List.of();
        List<PageQuery> usualFollowers = List.of();
        int uses;
    }

    private final LinkedHashMap<ByteBuffer, Habit> habits = new LinkedHashMap<>(16, 0.75f, true);

    /** What to load with a miss. If nothing, the caller should watch the key and then {@link #learn}. */
    List<PageQuery> followersOf(PageQuery miss) {
        Habit habit = habits.get(ByteBuffer.wrap(miss.from()));
        if (habit == null || ++habit.uses % WATCH_ONE_IN == 0) {
            return List.of();
        }
        List<PageQuery> followers = new ArrayList<>(habit.usualFollowers.size());
        for (PageQuery usual : habit.usualFollowers) {
            followers.add(new PageQuery(miss.key(), usual.from(), usual.until(), usual.wantedBytes()));
        }
        return followers;
    }

    /** @param misses all that one event had, in order */
    void learn(List<PageQuery> misses) {
        for (int first = 0; first < Math.min(misses.size(), MOST_FOLLOWERS); first++) {
            learnFollowers(misses.subList(first, misses.size()));
        }
    }

    private void learnFollowers(List<PageQuery> misses) {
        ByteBuffer first = ByteBuffer.wrap(misses.getFirst().from());
        if (misses.size() == 1 && !habits.containsKey(first)) {
            return;
        }
        Habit habit = habits.computeIfAbsent(first, name -> new Habit());
        List<PageQuery> followers = misses.subList(1, Math.min(misses.size(), 1 + MOST_FOLLOWERS));
        habit.usualFollowers = followers.stream()
                .filter(miss -> habit.lastFollowers.stream()
                        .anyMatch(last ->
                                Arrays.equals(last.from(), miss.from()) && Arrays.equals(last.until(), miss.until())))
                .toList();
        habit.lastFollowers = followers;
        if (habits.size() > MOST_HABITS) {
            habits.pollFirstEntry();
        }
    }
}
