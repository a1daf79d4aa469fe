// One range moves twice, while its owners write snapshots and the collector deletes those that nothing needs. Its fallback is
// the snapshot to go back to if the journal is lost. Offers are late, and the control log is recovered from an old copy.

mtype = {
    handOn,           // without it: canGoBack
    fallbackIsARoot,  // without it: fallbackIsWhole
    offerIsStillKept, // without it: fallbackIsWhole
    checkAtRecovery   // without it: fallbackIsWhole
}

#define FAULTS 2
#include "common.h"

bool canGoBack = true, fallbackIsWhole = true, finishes = true;

#define SNAPSHOTS 4
#define MOVES 2
#define NONE 7

// The store, and the owner's latest snapshot and offer.
byte stored = 1, latest, offered = NONE;

// The control log, and its copy in the store. A move is adopted once the new epoch stands alone.
byte fallback, copied, epoch;
bool isAdopted = true;

// A recovery has had to drop the fallback, and no offer has been logged since.
bool isExcused;

#define needed (bitOf(latest) | (has(fallbackIsARoot) -> bitOf(fallback) : 0))

inline check() {
    promise(canGoBack, fallback != NONE || isExcused);
    promise(fallbackIsWhole, fallback == NONE || member(fallback, stored))
}

active proctype owner() {
end:
    do
    :: d_step { latest < SNAPSHOTS - 1 -> latest++; stored = stored | bitOf(latest) }
    :: d_step { isAdopted && offered == NONE && fallback != latest -> offered = latest }
    od
}

active proctype leader() {
end:
    do
    :: d_step { offered != NONE ->
        if
        :: offered == latest || !has(offerIsStillKept) -> fallback = offered; isExcused = false
        :: else
        fi;
        offered = NONE;
        check()
    }
    :: d_step { isAdopted && epoch < MOVES -> epoch++; isAdopted = false; offered = NONE; copied = fallback }
    // The log forgets the predecessor, and its fallback with it.
    :: d_step { !isAdopted -> isAdopted = true; fallback = (has(handOn) -> fallback : NONE); check() }
    :: d_step { faults > 0 ->
        faults--;
        fallback = (member(copied, stored) || !has(checkAtRecovery) -> copied : NONE);
        isExcused = fallback == NONE;
        check()
    }
    od
}

active proctype collector() {
end:
    do
    :: d_step { (stored & ~needed) != 0 -> stored = stored & needed; check() }
    od
}

active proctype watch() {
    timeout;
    promise(finishes, fallback == latest && stored == bitOf(latest))
}
