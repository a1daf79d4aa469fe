// Ranges change hands while their results wait for an output partition. Each term publishes to it in the order of its commits.
// It builds on epochs.pml: an epoch begins only once its predecessors are closed, and a fenced term commits no more.

mtype = {
    holdResults,          // without it: resultsInOrder
    handOnHolds,          // without it: resultsInOrder
    listEveryAncestor,    // without it: resultsInOrder
    listOpenEpochs,       // without it: resultsInOrder
    listForClosedEpochs,  // without it: resultsInOrder
    journalHolds,         // without it: resultsInOrder
    logWhatAFenceLeaves,  // without it: resultsInOrder
    holdOnlyLaterCommits, // without it: finishes
    oweOnlyUpToRelease,   // without it: finishes
    journalReleases,      // without it: finishes
    closeReleasedAtOnce   // without it: finishes
}

#define FAULTS 2
#define EPOCHS 5
#include "common.h"

// Terms. The spare takes the place of any term that has ended, and is never fenced itself.
#define A 0
#define B 1
#define SPARE 2

#define LEFT 1
#define RIGHT 2
#define BOTH 3

bool resultsInOrder = true, finishes = true;

// The control log. Sets of epochs and of terms are bit masks. An epoch's ancestors are all earlier epochs that share a key with it.
byte plans, epochs, keys[EPOCHS], predecessors[EPOCHS], ancestors[EPOCHS], epochsOf[3];
byte succeeded, closed, pending, fenced, ended;

// An epoch commits one result as it begins, or none. Of the same term's results, these were committed before it began, and by its release.
byte begun, released, unpublished, before[EPOCHS], owed[EPOCHS];

// The epochs that each one waits for: in its owner's memory, in the journal, and as its handover says.
byte holds[EPOCHS], journaled[EPOCHS], handed[EPOCHS];

// Scratch space, which is safe only inside a d_step.
hidden byte e, found;

#define mine epochsOf[term]
#define all(f) (f(0) | f(1) | f(2) | f(3) | f(4))
#define present ((bitOf(epochs) - 1) & ~succeeded)
#define siblings(y) (member(y, epochsOf[A]) -> epochsOf[A] : (member(y, epochsOf[B]) -> epochsOf[B] : epochsOf[SPARE]))

// What an assignment lists for an epoch.
#define listed(y) ((has(listEveryAncestor) -> ancestors[y] : predecessors[y]) & (pending | (has(listOpenEpochs) -> ~closed : 0)))
#define stillListed(y) (!member(y, closed) || (member(y, pending) && has(listForClosedEpochs)) -> listed(y) : 0)

// Whether a released epoch has results left by its owner's account, and whether any epoch has by a finisher's.
#define owes(y) ((unpublished & (has(oweOnlyUpToRelease) -> owed[y] : siblings(y))) != 0)
#define isLeft(y) (member(y, begun) && (unpublished & (member(y, released) && has(journalReleases) -> owed[y] : siblings(y))) != 0)
#define saidToBeOut(y) (member(y, released & closed) && !owes(y) -> bitOf(y) : 0)

// A hold covers every result that its term has committed since the epoch began.
#define covers(y) (member(y, mine) && (!member(x, before[y]) || !has(holdOnlyLaterCommits)))
#define heldBy(y) (covers(y) -> holds[y] : 0)
#define journaledBy(y) (covers(y) -> journaled[y] : 0)
#define isNext (member(x, unpublished) && before[x] == 0)

inline begin(byHandover, emits) {
    found = listed(x);
    if
    :: byHandover ->
        found = 0;
        for (e : 0 .. epochs - 1) {
            found = found | (member(e, predecessors[x]) -> handed[e] & ancestors[x] : 0)
        }
    :: else
    fi;
    holds[x] = (has(holdResults) -> found & ~mine : 0);
    journaled[x] = (has(journalHolds) && term != SPARE -> holds[x] : 0);
    before[x] = unpublished & mine;
    begun = begun | bitOf(x);
    unpublished = unpublished | (emits -> bitOf(x) : 0)
}

inline publish() {
    promise(resultsInOrder, (unpublished & ancestors[x]) == 0);
    for (e : 0 .. epochs - 1) {
        before[e] = before[e] & ~bitOf(x);
        owed[e] = owed[e] & ~bitOf(x)
    }
    unpublished = unpublished & ~bitOf(x)
}

#define mayBegin (!member(x, begun) && !member(term, fenced))

proctype epoch(byte x; byte term) {
end:
    do
    :: d_step { mayBegin && subset(predecessors[x], closed) -> begin(false, !member(x, succeeded)) }
    :: d_step { mayBegin && subset(predecessors[x], released) -> begin(true, !member(x, succeeded)) }
    :: d_step { member(x, begun & succeeded & ~released) && !member(term, fenced) ->
        released = released | bitOf(x);
        owed[x] = unpublished & mine;
        handed[x] = (owes(x) -> bitOf(x) : 0) | (has(handOnHolds) -> holds[x] : 0)
    }
    // Heartbeats.
    :: d_step { member(x, released & ~closed) && !member(term, fenced) ->
        closed = closed | bitOf(x);
        pending = pending | (owes(x) -> bitOf(x) : 0)
    }
    :: d_step { member(x, pending) && (member(term, fenced) -> !isLeft(x) : !owes(x)) -> pending = pending & ~bitOf(x) }
    // An assignment.
    :: d_step { !member(term, fenced) && !subset(holds[x], stillListed(x)) -> holds[x] = holds[x] & stillListed(x) }
    // The word of an earlier owner, which may be a zombie, with no controller.
    :: d_step { !member(term, fenced) && (holds[x] & all(saidToBeOut)) != 0 -> holds[x] = holds[x] & ~all(saidToBeOut) }
    // The owner, which may be a zombie, and a finisher.
    :: d_step { isNext && all(heldBy) == 0 -> publish() }
    :: d_step { isNext && member(term, fenced) && (all(journaledBy) & (pending | ~closed)) == 0 -> publish() }
    // The finisher has found its release in the journal, whether or not its term may end yet.
    :: d_step { member(x, released & ~closed) && member(term, fenced) && has(closeReleasedAtOnce) ->
        closed = closed | bitOf(x);
        pending = pending | (isLeft(x) -> bitOf(x) : 0)
    }
    // An epoch that never began.
    :: d_step { member(term, ended) && !member(x, closed) && subset(predecessors[x], closed) -> closed = closed | bitOf(x) }
    od
}

inline endTerm() {
    for (e : 0 .. epochs - 1) {
        pending = pending | (member(e, mine & ~closed) && isLeft(e) && has(logWhatAFenceLeaves) -> bitOf(e) : 0)
    }
    closed = closed | (mine & begun);
    ended = ended | bitOf(term)
}

// A leader that has no room for another unfinished term ends it only once all its results are published.
proctype closer(byte term) {
    bool hasRoom;
end:
    atomic { faults > 0 ->
        faults--;
        fenced = fenced | bitOf(term);
        if
        :: hasRoom = true
        :: skip
        fi
    }
    d_step { hasRoom || (unpublished & mine) == 0 -> endTerm(); hasRoom = false }
}

inline addEpoch(wanted, newKeys) {
    owner = (member(wanted, ended) -> SPARE : wanted);
    d_step {
        keys[epochs] = newKeys;
        for (e : 0 .. epochs - 1) {
            ancestors[epochs] = ancestors[epochs] | ((keys[e] & keys[epochs]) != 0 -> bitOf(e) : 0)
        }
        predecessors[epochs] = ancestors[epochs] & current;
        succeeded = succeeded | predecessors[epochs];
        epochsOf[owner] = epochsOf[owner] | bitOf(epochs)
    }
    run epoch(epochs, owner);
    epochs++;
    owner = 0
}

// A plan may come after a fence, which makes it a failover.
init {
    byte owner, current;
    atomic { addEpoch(A, LEFT); addEpoch(B, RIGHT); run closer(A); run closer(B) };
    do
    // A swap.
    :: atomic { plans == 0 -> plans = 2; current = present; addEpoch(B, LEFT); addEpoch(A, RIGHT); current = 0 }
    // A move or a merge, and then a move of the same keys, back or onwards, which may be a merge too.
    :: atomic { plans == 0 -> plans++; current = present; addEpoch(B, LEFT); current = 0 }
    :: atomic { plans == 0 -> plans++; current = present; addEpoch(B, BOTH); current = 0 }
    :: atomic { plans == 1 -> plans++; current = present; addEpoch(A, BOTH); current = 0 }
    :: atomic { plans == 1 && keys[2] == LEFT -> plans++; current = present; addEpoch(SPARE, LEFT); current = 0 }
    // A split.
    :: atomic { plans == 1 && keys[2] == BOTH ->
        plans++;
        current = present;
        addEpoch(A, LEFT);
        addEpoch(SPARE, RIGHT);
        current = 0
    }
    :: timeout -> break
    od;
    promise(finishes, unpublished == 0 && pending == 0 && subset(succeeded, closed) && ended == fenced)
}
