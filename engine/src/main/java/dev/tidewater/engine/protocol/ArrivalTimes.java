package dev.tidewater.engine.protocol;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * When the records of one partition were first known to be there. It gives the age of a range's oldest unanswered event without
 * the record's timestamp, which a backfill or a sender's wrong clock makes useless.
 */
public final class ArrivalTimes {
    private static final int MAX_SIGHTINGS = 128;

    private record Sighting(long endOffset, long nanos) {}

    /** Both fields rise from first to last. */
    private final Deque<Sighting> sightings = new ArrayDeque<>();

    /** Notes that the records up to this offset have been waiting since then. An end that goes back belongs to a log that was replaced or cut. */
    public void onEnd(long endOffset, long sinceNanos) {
        while (!sightings.isEmpty() && sightings.getLast().endOffset() > endOffset) {
            sightings.removeLast();
        }
        if (sightings.isEmpty() || sightings.getLast().endOffset() < endOffset) {
            long nanos = sightings.isEmpty()
                    ? sinceNanos
                    : Math.max(sinceNanos, sightings.getLast().nanos());
            sightings.add(new Sighting(endOffset, nanos));
        }
        if (sightings.size() > MAX_SIGHTINGS) {
            thin(sightings.getLast().nanos());
        }
    }

    /** How long the record at this offset has been waiting, or 0 if there is none. Earlier records are forgotten. */
    public long ageNanos(long offset, long nowNanos) {
        forgetBefore(offset);
        return sightings.isEmpty() ? 0 : nowNanos - sightings.getFirst().nanos();
    }

    public void forgetBefore(long offset) {
        while (!sightings.isEmpty() && sightings.getFirst().endOffset() <= offset) {
            sightings.removeFirst();
        }
    }

    public ArrivalTimes copy() {
        ArrivalTimes copy = new ArrivalTimes();
        copy.sightings.addAll(sightings);
        return copy;
    }

    /** Keeps about half, evenly spread in time, so that an age is off by a few percent of the longest. */
    private void thin(long nowNanos) {
        long gapNanos = 4 * (nowNanos - sightings.getFirst().nanos()) / MAX_SIGHTINGS;
        List<Sighting> all = List.copyOf(sightings);
        sightings.clear();
        for (int i = 0; i + 1 < all.size(); i++) {
            if (i == 0 || all.get(i + 1).nanos() - sightings.getLast().nanos() > gapNanos) {
                sightings.add(all.get(i));
            }
        }
        sightings.add(all.getLast());
    }
}
