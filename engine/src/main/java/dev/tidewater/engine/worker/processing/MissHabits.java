package dev.tidewater.engine.worker.processing;

import dev.tidewater.engine.cell.PageQuery;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Guesses which misses will follow one. An event finds its misses one at a time, each at the price of an abandoned call
 * and a round trip, but keys tend to do the same thing at the same time: when an hour turns, they all read the same few
 * old cells. So what has followed a miss for most of the keys watched is loaded with it for the next.
 */
public final class MissHabits {
    private static final int MOST_HABITS = 32;
    private static final int MOST_FOLLOWERS = 8;

    /** A guess that is always loaded is never seen to be needless, so some keys go without and are watched. */
    private static final int WATCH_ONE_IN = 16;

    /**
     * Events with the same misses end together, so a rare kind of event is seen in rows. The memory must be longer than
     * those, or a few big reads would be guessed for every key.
     */
    private static final int WATCHED_BEFORE_HALVING = 256;

    private static final class Follower {
        final PageQuery query;
        int seen = 1;

        Follower(PageQuery query) {
            this.query = query;
        }

        boolean isLike(PageQuery other) {
            return Arrays.equals(query.from(), other.from()) && Arrays.equals(query.until(), other.until());
        }
    }

    private static final class Habit {
        final List<Follower> followers = new ArrayList<>();
        int watched;
        int uses;

        void watch(List<PageQuery> misses) {
            misses.forEach(this::count);
            if (++watched == WATCHED_BEFORE_HALVING) {
                watched /= 2;
                followers.forEach(follower -> follower.seen /= 2);
            }
        }

        private void count(PageQuery miss) {
            for (Follower follower : followers) {
                if (follower.isLike(miss)) {
                    follower.seen++;
                    return;
                }
            }
            if (followers.size() == MOST_FOLLOWERS) {
                followers.remove(Collections.min(followers, Comparator.comparingInt(follower -> follower.seen)));
            }
            followers.add(new Follower(miss));
        }
    }

    private final LinkedHashMap<ByteBuffer, Habit> habits = new LinkedHashMap<>(16, 0.75f, true);

    /** What to load with a miss. If nothing, the caller should watch the key and then {@link #learn}. */
    List<PageQuery> followersOf(PageQuery miss) {
        Habit habit = habits.get(ByteBuffer.wrap(miss.from()));
        if (habit == null || ++habit.uses % WATCH_ONE_IN == 0) {
            return List.of();
        }
        List<PageQuery> guesses = new ArrayList<>();
        for (Follower follower : habit.followers) {
            if (follower.seen > Math.max(1, habit.watched / 2)) {
                PageQuery usual = follower.query;
                guesses.add(new PageQuery(miss.key(), usual.from(), usual.until(), usual.wantedBytes()));
            }
        }
        return guesses;
    }

    /** @param misses all that one event had, in order */
    void learn(List<PageQuery> misses) {
        int end = Math.min(misses.size(), 1 + MOST_FOLLOWERS);
        for (int first = 0; first < end; first++) {
            habits.computeIfAbsent(ByteBuffer.wrap(misses.get(first).from()), _ -> new Habit())
                    .watch(misses.subList(first + 1, end));
            if (habits.size() > MOST_HABITS) {
                habits.pollFirstEntry();
            }
        }
    }
}
