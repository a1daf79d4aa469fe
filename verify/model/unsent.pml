// A term holds its second result back, and tells its journal so. The partition may at any time lose all that shows what it took.
// A fence check and the request that follows it are one step here; outputs.pml covers batches that arrive late.

mtype = {
    journalUnsent,   // without it: noNeedlessDoubt
    awaitRetraction, // without it: publishedOnce
    skipWhatWasSent, // without it: publishedOnce
    logTheFloor      // without it: publishedOnce
}

#define FAULTS 4
#include "common.h"

bool publishedOnce = true, noNeedlessDoubt = true, finishes = true;

// The partition. A floor is the number of wipes before it, so a search from an older one proves nothing.
byte written, remembered, wipes;

// The worker.
byte next;
bool isHeld = true, isNoted;

// The journal, the control log, and the present finisher.
bool saysUnsent, isFenced, hasLoggedFloor, hasFloor, inDoubt;
byte floor, wipesAtFence;

inline publish(result) {
    if
    :: !member(result, remembered) -> promise(publishedOnce, !member(result, written))
    :: else
    fi;
    written = written | bitOf(result);
    remembered = remembered | (bitOf(result + 1) - 1)
}

#define firstToFinish (saysUnsent && has(skipWhatWasSent) -> 1 : 0)

init {
    bool wasNoted;
    do
    // The worker sends, and commits.
    :: d_step { !isFenced && (next == 0 || (next == 1 && !isHeld && !(isNoted && has(awaitRetraction)))) -> publish(next); next++ }
    :: d_step { !isFenced && next == 1 && isHeld && !isNoted -> isNoted = true; saysUnsent = has(journalUnsent) }
    :: d_step { !isFenced && !isHeld && isNoted -> isNoted = false; saysUnsent = false }
    :: d_step { isHeld -> isHeld = false }

    :: d_step { faults > 0 -> faults--; wipes++; remembered = 0 }
    :: d_step { faults > 0 && !isFenced -> faults--; isFenced = true; wasNoted = isNoted; wipesAtFence = wipes; next = firstToFinish }
    // Another leader's finisher starts again.
    :: d_step { faults > 0 && isFenced && !inDoubt -> faults--; hasFloor = hasLoggedFloor; next = firstToFinish }

    :: d_step { isFenced && saysUnsent && !hasFloor -> floor = wipes; hasFloor = true; hasLoggedFloor = has(logTheFloor) }
    :: d_step { isFenced && (hasFloor || !saysUnsent) && !inDoubt && (next == 0 || (next == 1 && !isHeld)) ->
        if
        :: remembered == 0 && floor < wipes ->
            inDoubt = true;
            promise(noNeedlessDoubt, !wasNoted || wipes > wipesAtFence)
        :: else -> publish(next); next++
        fi
    }
    :: timeout -> break
    od;
    promise(finishes, inDoubt || written == 3)
}
