// One cell at its new owner, which writes, deletes, snapshots, merges and evicts while the old value is still arriving.

mtype = {
    fillOnlyGaps,           // without it: newerWins
    dropLateAnswers,        // without it: newerWins
    ownRunsBeforeOldOwner,  // without it: newerWins
    foldBelowOwnRuns,       // without it: newerWins
    keepTombstones,         // without it: newerWins
    twinIfOldOwnerIsGone    // without it: newerWins
}

#define WRITES 3
#define EVICTIONS 3
#define FAULTS 1
#include "common.h"

bool newerWins = true, finishes = true;

// A layer that says nothing of the cell holds UNKNOWN. Written values are 1 to WRITES.
#define UNKNOWN 0
#define INHERITED 10
#define DELETED 11
#define above(upper, lower) ((upper) != UNKNOWN -> (upper) : (lower))

byte truth = INHERITED, writes, evictions;

// The new owner's layers, from the top. Below them lies the old owner's span, or the run that it was folded into.
byte memory, ownRun;
bool dirty, dropped, folded, oldOwnerGone;

// Answers on their way: from the old owner, asked for or streamed, and from the new owner's own runs.
byte fromOldOwner, fromRuns;
bool streamed, overtaken;

inline write(value) {
    writes++;
    truth = value;
    memory = truth;
    dirty = true
}

inline fill(value, late) {
    memory = (late && has(dropLateAnswers) -> memory : (has(fillOnlyGaps) -> above(memory, value) : value));
    value = UNKNOWN;
    promise(newerWins, memory == UNKNOWN || memory == truth)
}

#define miss (memory == UNKNOWN && fromOldOwner == UNKNOWN && fromRuns == UNKNOWN)
#define asksOldOwner (!folded && (!dropped || !has(ownRunsBeforeOldOwner)))

active proctype newOwner() {
end:
    do
    :: d_step { writes < WRITES -> write(writes) }
    :: d_step { writes < WRITES -> write(DELETED) }
    :: d_step { dirty -> ownRun = memory; dirty = false }
    :: d_step { memory != UNKNOWN && !dirty && evictions < EVICTIONS ->
        evictions++;
        memory = UNKNOWN;
        dropped = dropped || writes > 0;
        overtaken = fromRuns != UNKNOWN
    }
    :: d_step { ownRun == DELETED && !has(keepTombstones) -> ownRun = UNKNOWN }
    :: d_step { !folded -> folded = true; ownRun = (has(foldBelowOwnRuns) -> ownRun : INHERITED) }
    :: d_step { miss && asksOldOwner ->
        fromOldOwner = (oldOwnerGone && !has(twinIfOldOwnerIsGone) -> DELETED : INHERITED)
    }
    :: d_step { miss && !asksOldOwner -> fromRuns = above(ownRun, INHERITED) }
    :: d_step { !streamed && fromOldOwner == UNKNOWN -> streamed = true; fromOldOwner = INHERITED }
    :: d_step { fromOldOwner != UNKNOWN -> fill(fromOldOwner, dropped && (has(ownRunsBeforeOldOwner) || overtaken)) }
    :: d_step { fromRuns != UNKNOWN -> fill(fromRuns, overtaken); overtaken = false }
    :: d_step { faults > 0 -> faults--; oldOwnerGone = true }
    od
}

init {
    timeout -> promise(finishes, memory == truth)
}
