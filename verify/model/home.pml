// One key leaves a worker, passes through other owners, and comes home while the cache that it left there is still in memory.

mtype = {
    skipWrittenKeys,       // without it: neverStale
    handOnInheritedNotes,  // without it: neverStale
    gapHidesOlderCopies,   // without it: neverStale
    notAfterOwnWrites,     // without it: neverStale
    copyWhileItServes      // without it: neverStale
}

#define OWNERS 3
#define WRITES 3
#define EVICTIONS 2
#define FAULTS 2
#include "common.h"

bool neverStale = true, finishes = true;

// Values rise with each write. The first owner has saved SAVED, and has its last write only in memory.
#define UNKNOWN 0
#define SAVED 1
#define FROZEN 2

byte truth = FROZEN, frozenCache = FROZEN;
bool retired;

// What the owners in between have written, or UNKNOWN, and what the present owner has been told of that.
byte between, owners;
bool wroteHere, notedAsWritten, knowsFirstOwner = true;

bool home, dirty, evictedWrite, landed;
byte memory, ownRun, atStart, evictions;

// A miss goes through the owners in between to the first one, which reads its files if its cache has nothing.
#define fromChain (between != UNKNOWN -> between : (frozenCache != UNKNOWN -> frozenCache : SAVED))

#define mayTakeUp (frozenCache != UNKNOWN && knowsFirstOwner && (!notedAsWritten || !has(skipWrittenKeys)) \
        && (!evictedWrite || !has(notAfterOwnWrites)))

inline handOver() {
    if
    :: notedAsWritten = wroteHere || (notedAsWritten && has(handOnInheritedNotes))
    // The handover is lost, its sender dies or is an older build, or it has changed too many keys to name.
    :: faults > 0 -> faults--; notedAsWritten = false; knowsFirstOwner = !has(gapHidesOlderCopies)
    fi;
    wroteHere = false;
    owners++
}

active proctype range() {
end:
    do
    :: d_step { !home && truth < FROZEN + WRITES -> truth++; between = truth; wroteHere = true }
    :: atomic { !home && owners < OWNERS - 1 -> handOver() }
    :: atomic { !home -> handOver(); home = true; atStart = truth }
    :: d_step { home && truth < FROZEN + WRITES -> truth++; memory = truth; dirty = true }
    :: d_step { dirty -> ownRun = memory; dirty = false }
    :: d_step { memory != UNKNOWN && !dirty && evictions < EVICTIONS ->
        evictions++;
        evictedWrite = evictedWrite || ownRun != UNKNOWN;
        memory = UNKNOWN
    }
    :: d_step { home && memory == UNKNOWN && mayTakeUp ->
        memory = frozenCache;
        frozenCache = (retired || !has(copyWhileItServes) -> UNKNOWN : frozenCache);
        promise(neverStale, memory == truth)
    }
    :: d_step { home && memory == UNKNOWN && !mayTakeUp ->
        memory = (ownRun != UNKNOWN -> ownRun : (landed -> atStart : fromChain));
        promise(neverStale, memory == truth)
    }
    :: d_step { home && !landed -> landed = true }
    :: d_step { landed && !retired -> retired = true }
    od
}

init {
    timeout -> promise(finishes, memory == truth && retired)
}
