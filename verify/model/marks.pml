// A key's owners tell the leader their watermarks, and a reader writes the lowest of all keys' to its own partition.

mtype = {
    commitFirst,        // without it: neverLate
    publishFirst,       // without it: neverLate
    awaitInherited,     // without it: neverLate
    coverAllKeys,       // without it: neverLate
    fallBackWhenStalled // without it: finishes
}

#define FAULTS 2
#define TIMES 2
#define KEYS 2
#include "common.h"

bool neverLate = true, finishes = true;

// Each key has one record for each time from 1 on. So many are processed, committed, and in the partition.
byte processed[KEYS], committed[KEYS], published[KEYS];

// Earlier owners committed so many. The present owner publishes none of its own before those.
byte inherited[KEYS];

// A watermark that waits for its commit and its outputs, and the latest that is on its way to a leader.
byte sampled[KEYS], reported[KEYS];

// What the leader has heard, and its latest answer to the reader. Any answer, however old or whoever gave it, may still be written.
byte heard[KEYS], answered;

// What the partition's marks say of each key.
byte marked[KEYS];

// Another output of key 0's owner takes nothing, for good. The leader then has all senders mark every partition themselves.
bool stalled;
#define goesDirect (stalled && has(fallBackWhenStalled))

#define isCommitted(key) (sampled[key] <= committed[key] || !has(commitFirst))
#define ownArePublished(key) (lesser(sampled[key], committed[key]) <= greater(published[key], inherited[key]) || !has(publishFirst))
#define inheritedArePublished(key) (published[key] >= inherited[key] || !has(awaitInherited))
#define lowestHeard (has(coverAllKeys) || (heard[0] > 0 && heard[1] > 0) -> lesser(heard[0], heard[1]) : greater(heard[0], heard[1]))

active [KEYS] proctype sender() {
    byte key = _pid - 1;
end:
    do
    :: d_step { processed[key] < TIMES -> processed[key]++ }
    :: d_step { committed[key] < processed[key] -> committed[key] = processed[key] }
    // The owner or a finisher. The budget of batches may put this off for any time.
    :: d_step { published[key] < committed[key] ->
        published[key]++;
        promise(neverLate, published[key] > lesser(marked[0], marked[1]))
    }
    :: d_step { sampled[key] < processed[key] -> sampled[key] = processed[key] }
    :: d_step { reported[key] < sampled[key] && isCommitted(key) && ownArePublished(key) && inheritedArePublished(key) && !(stalled && key == 0) ->
        reported[key] = sampled[key]
    }
    // A mark of its own is an output like any other, whether it rides on a batch or is part of a round.
    :: d_step { marked[key] < published[key] && goesDirect -> marked[key] = published[key] }
    :: d_step { marked[key] < published[key] && faults > 0 -> faults--; marked[key] = published[key] }
    // A move or a failover.
    :: d_step { faults > 0 -> faults--; processed[key] = committed[key]; inherited[key] = committed[key]; sampled[key] = 0 }
    // Every heartbeat repeats it.
    :: d_step { heard[key] < reported[key] -> heard[key] = reported[key] }
    od
}

active proctype leaderAndReader() {
end:
    do
    :: d_step { answered < lowestHeard -> answered = lowestHeard }
    :: d_step { answered > lesser(marked[0], marked[1]) ->
        marked[0] = greater(marked[0], answered);
        marked[1] = greater(marked[1], answered)
    }
    // A new leader knows nothing.
    :: d_step { faults > 0 -> faults--; heard[0] = 0; heard[1] = 0 }
    :: d_step { faults > 0 && !stalled -> faults--; stalled = true }
    od
}

init {
    timeout -> promise(finishes, marked[0] == TIMES && marked[1] == TIMES)
}
