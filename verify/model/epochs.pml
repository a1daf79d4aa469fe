// Ownership of two keys through a series of plans, with releases, lost messages, and fences at any moment.
// It builds on journal.pml (a commit counts unless its term is fenced) and control.pml (there is one control log).

mtype = {
    waitForPredecessors,    // without it: oneOwner
    fenceBeforeClose,       // without it: oneOwner
    assignmentVersions,     // without it: oneOwner
    commitBeforeHandover,   // without it: exactPrefix
    restateReleased,        // without it: exactPrefix
    closeOnlyOnce,          // without it: exactPrefix
    aheadMarks,             // without it: exactPrefix
    publishBeforeHandover,  // without it: outputsInOrder
    finishOutputs,          // without it: outputsInOrder
    listEveryEpoch,         // without it: finishes
    closeNeverBegun,        // without it: finishes
    relayHandover           // without it: finishes
}

#define EVENTS 2
#define FAULTS 2
#define EPOCHS 8
#include "common.h"

// Terms. The spare takes the place of any term that has ended, and is never fenced itself.
#define A 0
#define B 1
#define C 2
#define SPARE 3

// A checkpoint holds an offset for each key, two bits each; the higher one is the mark of a slice that is ahead.
// So narrowing is a mask and joining is an "or".
#define LEFT 3
#define RIGHT 12
#define BOTH 15
#define left(checkpoint) ((checkpoint) & LEFT)
#define right(checkpoint) ((checkpoint) >> 2)
#define offsetOf(checkpoint, keys) \
    (keys == BOTH -> lesser(left(checkpoint), right(checkpoint)) : left(checkpoint) + right(checkpoint))
#define allAt(offset) (5 * (offset))

bool oneOwner = true, exactPrefix = true, outputsInOrder = true, finishes = true;

// The control log. Sets of epochs and of terms are bit masks.
byte plans, epochs, keys[EPOCHS], predecessors[EPOCHS], epochsOf[4], awaited[4];
byte succeeded, closed, closedAt[EPOCHS], ended, neverBegun;

// The journals: what each term's last restatement and the commits since say, and how far that is published.
byte closing, mentioned, journaled[EPOCHS], published[EPOCHS], unpublished;

// What the workers' last assignments say.
byte listed, toRelease, relayed[4];

// The workers' epochs, and the checkpoints that they have sent.
byte running, stopping, released, uncommitted, memory[EPOCHS];
byte handedOver, lost, handedAt[EPOCHS];

// How far the world has seen each key go.
byte committed, output;

// Scratch space, which is safe only inside a d_step.
hidden byte e, p, joined, chosen;

#define held (running | stopping | released)
#define present ((bitOf(epochs) - 1) & ~succeeded)
#define fenced(term) (member(term, closing) && has(fenceBeforeClose))

inline advance(name, world, x, from, to) {
    if
    :: from != to -> promise(name, (world & keys[x]) == from); world = (world & ~keys[x]) | to
    :: else
    fi
}

inline publish(term) {
    for (e : 0 .. epochs - 1) {
        if
        :: member(e, epochsOf[term] & unpublished) ->
            advance(outputsInOrder, output, e, published[e], journaled[e]);
            published[e] = journaled[e]
        :: else
        fi
    }
    unpublished = unpublished & ~epochsOf[term]
}

// Joins the checkpoints of an epoch's predecessors: those in `logged` from the control log, the rest as handed over.
inline inherit(x, logged) {
    joined = 0;
    for (p : 0 .. epochs - 1) {
        if
        :: member(p, predecessors[x]) -> joined = joined | (keys[x] & (member(p, logged) -> closedAt[p] : handedAt[p]))
        :: else
        fi
    }
    joined = (has(aheadMarks) -> joined : keys[x] & allAt(offsetOf(joined, keys[x])))
}

// --- Workers

#define mine epochsOf[term]
#define alive (!member(term, ended) || !has(fenceBeforeClose))
#define zombies ((fenced(A) -> epochsOf[A] : 0) | (fenced(B) -> epochsOf[B] : 0) | (fenced(C) -> epochsOf[C] : 0))
#define toList (mine & ~closed & (has(listEveryEpoch) -> 255 : held | present))
#define toRelay (closed & awaited[term] & (has(relayHandover) -> 255 : ~lost))
#define assignmentIsOld \
    ((listed & mine) != toList || (toRelease & mine) != (toList & succeeded) || relayed[term] != toRelay)

inline begin(x) {
    for (e : 0 .. epochs - 1) {
        promise(oneOwner, !member(e, running & ~zombies) || (keys[e] & keys[x]) == 0 || member(x, zombies))
    }
    inherit(x, relayed[term]);
    memory[x] = joined;
    journaled[x] = joined;
    published[x] = joined;
    running = running | bitOf(x);
    uncommitted = uncommitted | bitOf(x)
}

inline process(x) {
    chosen = offsetOf(memory[x], keys[x]);
    memory[x] = keys[x] & (greater(left(memory[x]), chosen + 1) | (greater(right(memory[x]), chosen + 1) << 2));
    uncommitted = uncommitted | bitOf(x)
}

inline commit() {
    for (e : 0 .. epochs - 1) {
        if
        :: member(e, mine & uncommitted) && journaled[e] != memory[e] ->
            advance(exactPrefix, committed, e, journaled[e], memory[e]);
            journaled[e] = memory[e];
            unpublished = unpublished | bitOf(e)
        :: else
        fi
    }
    mentioned = (mentioned & ~mine) | (mine & (has(restateReleased) -> held : held & ~handedOver));
    released = released | (mine & stopping);
    stopping = stopping & ~mine;
    uncommitted = uncommitted & ~mine
}

inline assign() {
    listed = (listed & ~mine) | toList;
    toRelease = (toRelease & ~mine) | (toList & succeeded);
    relayed[term] = toRelay;
    released = released & ~(mine & closed)
}

// Zeroes what can no longer matter, which makes the search many times smaller.
inline tidy() {
    chosen = (alive -> closed & ~held & ~listed : 255) & mine;
    for (e : 0 .. epochs - 1) {
        if
        :: member(e, chosen) -> memory[e] = 0; journaled[e] = 0; published[e] = 0
        :: else
        fi
    }
    listed = listed & ~chosen;
    toRelease = toRelease & ~chosen;
    running = running & ~chosen;
    stopping = stopping & ~chosen;
    released = released & ~chosen;
    uncommitted = uncommitted & ~chosen;
    mentioned = mentioned & ~chosen;
    relayed[term] = (alive -> relayed[term] : 0);
    // A checkpoint whose successors have all been committed is spent, but only thanks to the safeguards.
    chosen = (WITHOUT == 0 -> closed & succeeded : 0);
    for (e : 0 .. epochs - 1) {
        chosen = (member(e, mentioned | closed) -> chosen : chosen & ~predecessors[e])
    }
    for (e : 0 .. epochs - 1) {
        if
        :: member(e, chosen) -> closedAt[e] = 0; handedAt[e] = 0
        :: else
        fi
    }
    handedOver = handedOver | chosen;
    lost = lost & ~chosen
}

proctype worker(byte term) {
end:
    do
    :: d_step { !member(term, ended) && assignmentIsOld -> assign(); tidy() }
    :: d_step { alive && !fenced(term) && (mine & uncommitted) != 0 -> commit(); tidy() }
    :: d_step { alive && (mine & unpublished) != 0 -> publish(term) }
    // The job's first assignment arrives again, late.
    :: d_step { !has(assignmentVersions) && term == A && faults > 0 && !member(0, listed) ->
        faults--;
        listed = listed | 1
    }
    od
}

// --- One epoch's life, at its owner and at the controller

#define arrived (relayed[term] | (handedOver & ~lost))
#define mayHandOver (alive && member(x, ~handedOver & (has(commitBeforeHandover) -> released : released | stopping)) \
    && ((mine & unpublished) == 0 || !has(publishBeforeHandover)))

inline handOver() {
    handedOver = handedOver | bitOf(x);
    handedAt[x] = memory[x]
}

inline close(x, checkpoint) {
    closed = closed | bitOf(x);
    closedAt[x] = checkpoint;
    neverBegun = neverBegun & ~bitOf(x)
}

proctype epoch(byte x; byte term) {
end:
    do
    :: d_step { alive && member(x, listed & ~held) && (subset(predecessors[x], arrived) || !has(waitForPredecessors)) ->
        begin(x)
    }
    :: d_step { alive && member(x, running & ~toRelease) && offsetOf(memory[x], keys[x]) < EVENTS -> process(x) }
    :: d_step { alive && member(x, running & toRelease) ->
        running = running & ~bitOf(x);
        stopping = stopping | bitOf(x);
        uncommitted = uncommitted | bitOf(x)
    }
    :: d_step { mayHandOver -> handOver() }
    :: d_step { mayHandOver && faults > 0 -> faults--; handOver(); lost = lost | bitOf(x) }
    :: d_step { member(x, handedOver & ~closed) && !member(term, ended) -> close(x, handedAt[x]); tidy() }
    :: d_step { member(x, neverBegun) && subset(predecessors[x], closed) && has(closeNeverBegun) ->
        inherit(x, closed);
        close(x, joined);
        tidy()
    }
    od
}

// --- The controller

inline addEpoch(wanted, newKeys, newPredecessors) {
    owner = (member(wanted, ended) -> SPARE : wanted);
    keys[epochs] = newKeys;
    predecessors[epochs] = newPredecessors;
    succeeded = succeeded | predecessors[epochs];
    epochsOf[owner] = epochsOf[owner] | bitOf(epochs);
    awaited[owner] = awaited[owner] | predecessors[epochs];
    run epoch(epochs, owner);
    epochs++;
    owner = 0
}

inline endTerm(term) {
    if
    :: has(finishOutputs) -> publish(term)
    :: else
    fi;
    ended = ended | bitOf(term);
    for (e : 0 .. epochs - 1) {
        if
        :: member(e, mine) && (!member(e, closed) || !has(closeOnlyOnce)) ->
            if
            :: member(e, mentioned) -> close(e, journaled[e])
            :: else -> neverBegun = neverBegun | bitOf(e)
            fi
        :: else
        fi
    }
}

// Until its end is logged, a fenced term may be a zombie that does all it can but commit.
proctype closer(byte term) {
end:
    d_step { faults > 0 && mine != 0 -> faults--; closing = closing | bitOf(term) }
    d_step { endTerm(term); tidy() }
}

#define orphans (present & (closed | neverBegun))

init {
    byte owner, orphan;
    atomic { addEpoch(A, BOTH, 0); run worker(A); run worker(B); run worker(C); run worker(SPARE) };
    atomic { run closer(A); run closer(B); run closer(C) };
    do
    :: atomic { plans == 0 -> plans++; addEpoch(B, BOTH, present) }
    :: atomic { plans == 0 ->
        plans++;
        orphan = present;
        addEpoch(A, LEFT, orphan);
        addEpoch(B, RIGHT, orphan);
        orphan = 0
    }
    :: atomic { plans == 1 -> plans++; addEpoch(A, BOTH, present) }
    :: atomic { plans == 1 -> plans++; addEpoch(C, BOTH, present) }
    :: atomic { orphans != 0 ->
        do
        :: member(orphan, orphans) -> addEpoch(SPARE, keys[orphan], bitOf(orphan)); break
        :: else -> orphan++
        od;
        orphan = 0
    }
    :: timeout -> break
    od;
    promise(finishes, output == allAt(EVENTS) && closed == succeeded)
}
