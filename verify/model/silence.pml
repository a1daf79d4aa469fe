// The collector while one term says nothing to a new leader, perhaps for ever. That term has taken partition 0 from a
// term that goes on, with a run and a span of that one's. A third term has partition 1.

mtype = {
    holdUnheardPartition,    // without it: neededStays
    holdUnseenRuns,          // without it: neededStays
    holdInheritedJournals,   // without it: neededStays
    holdAllIfUnlogged,       // without it: neededStays
    holdUnheardJournal,      // without it: neededStays
    collectBesideSilence     // without it: finishes
}

#define FAULTS 2
#include "common.h"

bool neededStays = true, finishes = true;

// What can be collected. Each span stands for the journal that it is in.
#define SHARED_RUN 0
#define OTHER_RUN 1
#define GIVERS_SPAN 2
#define TAKERS_SPAN 3
#define OTHER_SPAN 4
#define INHERITED (bitOf(SHARED_RUN) | bitOf(GIVERS_SPAN))
#define OF_OTHER (bitOf(OTHER_RUN) | bitOf(OTHER_SPAN))
#define SPANS (bitOf(GIVERS_SPAN) | bitOf(TAKERS_SPAN) | bitOf(OTHER_SPAN))

// What each range's last restatement names. The giver has kept half of partition 0, and so shares the run.
byte giver = bitOf(SHARED_RUN), taker, other = OF_OTHER;
byte written = INHERITED | OF_OTHER, collected;
bool begun, silent;

// The control log. An older build logs an adoption without its journals.
bool adopted, journalsAreLogged;
byte loggedJournals;

// The leader's memory: the taker's report, and the runs whose partitions it has seen. The others' reports are prompt.
bool heard;
byte reported, seen;

#define needed (giver | other | (begun -> taker : INHERITED))
#define isUnknown (adopted && !(heard && reported != 0))
#define roots (giver | other | (heard -> reported : 0) | (adopted -> 0 : INHERITED))

#define heldRuns ((has(holdUnseenRuns) -> ~seen & ~SPANS : 0) | (has(holdUnheardPartition) -> bitOf(SHARED_RUN) & seen : 0))
#define heldJournals (journalsAreLogged -> (has(holdInheritedJournals) -> loggedJournals : 0) : (has(holdAllIfUnlogged) -> SPANS : 0))
// A report that lacks a span was made before it, and its recovery point keeps all that follows.
#define ownJournal ((heard || has(holdUnheardJournal)) -> bitOf(TAKERS_SPAN) : 0)
#define held ((isUnknown -> heldRuns | heldJournals : 0) | ownJournal)
#define garbage ((isUnknown && !has(collectBesideSilence)) -> 0 : written & ~roots & ~held & ~collected)

active proctype workers() {
end:
    do
    :: d_step { !begun -> begun = true; taker = INHERITED }
    :: d_step { begun && !member(TAKERS_SPAN, written) ->
        taker = taker | bitOf(TAKERS_SPAN);
        written = written | bitOf(TAKERS_SPAN)
    }
    :: d_step { !silent && member(GIVERS_SPAN, taker) && member(TAKERS_SPAN, taker) -> taker = taker & ~bitOf(GIVERS_SPAN) }
    :: d_step { giver != 0 -> giver = 0 }
    :: d_step { other != 0 -> other = 0 }
    :: d_step { faults > 0 && !silent -> faults--; silent = true }
    od
}

active proctype leader() {
end:
    do
    :: atomic { !silent && (!heard || reported != taker) ->
        heard = true;
        reported = taker;
        if
        :: begun && !adopted -> adopted = true; journalsAreLogged = true; loggedJournals = (taker & SPANS) | bitOf(TAKERS_SPAN)
        :: begun && !adopted -> adopted = true
        :: else
        fi
    }
    :: d_step { (roots & ~SPANS & ~seen) != 0 -> seen = seen | (roots & ~SPANS) }
    :: d_step { garbage != 0 -> collected = collected | garbage; promise(neededStays, (needed & collected) == 0) }
    :: d_step { faults > 0 -> faults--; heard = false; reported = 0; seen = 0 }
    od
}

init {
    timeout -> d_step {
        promise(neededStays, (needed & collected) == 0);
        promise(finishes, (member(OTHER_RUN, collected) || !member(OTHER_RUN, seen))
            && (member(OTHER_SPAN, collected) || (adopted && !journalsAreLogged)))
    }
}
