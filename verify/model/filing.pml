// The control log has no room for the ends of all failed terms, so leaders move them to files in the store.

mtype = {
    fileWhenFull,        // without it: allEnd
    writeBeforeLogging,  // without it: neverForgotten
    keepChangedTerms,    // without it: neverForgotten
    spareTheFileInHand,  // without it: neverForgotten
    confirmBeforeDelete  // without it: neverForgotten
}

#define FAULTS 3
#define ENDS 4
#define ROOM 2
#define FILES 5
#define NONE 255
#include "common.h"

bool neverForgotten = true, allEnd = true;

// Sets of ends. Ends 0 and 1 are one term's, whose second partition answers late. No stamp expires here, so all must stay watched.
#define withItsTerm(ends) (((ends) & 3) != 0 -> (ends) | 3 : (ends))
#define sizeOf(ends) (((ends) & 1) + ((ends) >> 1 & 1) + ((ends) >> 2 & 1) + ((ends) >> 3 & 1))
byte handedOver;

// The control log: the ends that it holds, and for each file that it names the terms that are watched there.
byte logged, watchedIn[FILES], generation;

// The store. A name is used once.
byte content[FILES], stored, names;

inline check() {
    byte reachable = logged, each = 0;
    do
    :: each < FILES -> reachable = reachable | (member(each, stored) -> content[each] & watchedIn[each] : 0); each++
    :: else -> break
    od;
    promise(neverForgotten, subset(handedOver, reachable));
    reachable = 0;
    each = 0
}

// A deposed leader goes on with what it knew, but can log nothing.
active [2] proctype leader() {
    byte own = _pid - 1, inHand = NONE, listing, garbage, known, next, changed;
end:
    generation == own;
end_leading:
    do
    :: d_step { generation == own && handedOver != bitOf(ENDS) - 1 && sizeOf(logged) < ROOM ->
        next = sizeOf(handedOver);
        logged = logged | bitOf(next);
        handedOver = handedOver | bitOf(next);
        next = 0
    }
    // It begins before the log is quite full, since a whole term must fit.
    :: d_step { generation == own && inHand == NONE && has(fileWhenFull) && logged != 0 && names < FILES && (sizeOf(logged) == ROOM || names == 0) ->
        inHand = names;
        names++;
        content[inHand] = logged
    }
    :: d_step { inHand != NONE && !member(inHand, known) -> stored = stored | bitOf(inHand); known = known | bitOf(inHand) }
    :: d_step { inHand != NONE && faults > 0 && names < FILES - 2 -> faults--; inHand = NONE }
    :: d_step { generation == own && inHand != NONE && (member(inHand, known) || !has(writeBeforeLogging)) ->
        changed = (has(keepChangedTerms) -> withItsTerm(logged & ~content[inHand]) : 0);
        watchedIn[inHand] = withItsTerm(content[inHand]) & ~changed;
        logged = logged & ~watchedIn[inHand];
        inHand = NONE;
        changed = 0;
        check()
    }
    // The collector: a listing, a choice by what this leader knows, a record that confirms it, and a deletion at any later time.
    :: d_step { listing == 0 && garbage == 0 && stored != 0 && faults > 0 -> faults--; listing = stored }
    :: d_step { listing != 0 && (generation == own || !has(confirmBeforeDelete)) ->
        do
        :: next < FILES ->
            garbage = garbage | ((watchedIn[next] == 0 || generation != own) && (next != inHand || !has(spareTheFileInHand)) -> listing & bitOf(next) : 0);
            next++
        :: else -> break
        od;
        next = 0;
        listing = 0
    }
    :: d_step { garbage != 0 -> stored = stored & ~garbage; garbage = 0; check() }
    :: d_step { generation == 0 && faults > 0 && names < FILES - 2 -> faults--; generation = 1 }
    od
}

init {
    timeout -> promise(allEnd, handedOver == bitOf(ENDS) - 1)
}
