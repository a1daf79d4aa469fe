// A job's graph changes. The old graph has a sender and a reader with a topic between them, and the new one drops the reader.
// The worker hears of each decision late. The old leader may call the drain off or be replaced, and the new controller
// may claim the log late, or die before or after its claim.

mtype = {
    stopIsKnown,      // without it: noneLost
    publishedFirst,   // without it: noneLost
    readToTheEnd,     // without it: noneLost
    ownAttempt,       // without it: noneLost
    checkAtClaim,     // without it: noneLost
    formerStopped,    // without it: noneLost
    callOff,          // without it: finishes
    successorCallsOff // without it: finishes
}

#define FAULTS 3
#include "common.h"

bool noneLost = true, finishes = true;

#define EVENTS 2
#define RUNNING 0
#define SENDER_STOPPED 1
#define BOTH_STOPPED 2
#define DRAINED 3

// The control log. Only the controller that has claimed it last can write to it.
mtype:Who = { Old, Heir }
mtype:Who claimant = Old;
byte step, attempt;
bool changed;

// What the old worker has heard, and how many records it has committed, published and read.
byte heardStep, heardAttempt;
byte committed, published, read;

// The new controller, and whether the old leader began the present drain itself.
bool heirIsAlive = true, heirSawItDrained, isOwnDrain;

#define told (changed -> (has(formerStopped) -> DRAINED : RUNNING) : step)
#define knows(wanted) (!has(stopIsKnown) || (heardStep >= wanted && (!has(ownAttempt) || heardAttempt == attempt)))

inline check() {
    promise(noneLost, !changed || read == committed)
}

active proctype worker() {
end:
    do
    :: d_step { heardStep != told || heardAttempt != attempt -> heardStep = told; heardAttempt = attempt }
    // The news that an earlier attempt was called off arrives after the next has begun.
    :: d_step { attempt > heardAttempt && heardStep != RUNNING -> heardStep = RUNNING }
    :: d_step { heardStep < SENDER_STOPPED && committed < EVENTS -> committed++; check() }
    :: d_step { published < committed -> published++ }
    :: d_step { heardStep < BOTH_STOPPED && read < published && !changed -> read++ }
    od
}

active proctype oldLeader() {
end:
    do
    :: d_step { claimant == Old && step == RUNNING && heirIsAlive -> attempt++; step = SENDER_STOPPED; isOwnDrain = true }
    :: d_step { claimant == Old && isOwnDrain && step == SENDER_STOPPED && knows(SENDER_STOPPED) &&
            (!has(publishedFirst) || published == committed) && (!has(readToTheEnd) || read == published) ->
        step = BOTH_STOPPED
    }
    :: d_step { claimant == Old && isOwnDrain && step == BOTH_STOPPED && knows(BOTH_STOPPED) -> step = DRAINED }
    // The new controller has gone silent, or a step has taken too long.
    :: d_step { claimant == Old && isOwnDrain && step != RUNNING && has(callOff) && (!heirIsAlive || faults > 0) ->
        faults = faults - heirIsAlive;
        step = RUNNING
    }
    // A controller with the old code takes over, from a leader that has died or from a claimant that does not lead.
    :: d_step { !changed && (faults > 0 || (claimant == Heir && (!heirIsAlive || !heirSawItDrained))) ->
        faults = faults - (claimant == Old || (heirIsAlive && heirSawItDrained));
        claimant = Old;
        isOwnDrain = false;
        step = (has(successorCallsOff) -> RUNNING : step)
    }
    od
}

active proctype heir() {
end:
    do
    :: d_step { heirIsAlive && claimant == Old && step == DRAINED && isOwnDrain && !heirSawItDrained -> heirSawItDrained = true }
    :: d_step { heirIsAlive && claimant == Old && heirSawItDrained ->
        claimant = Heir;
        heirSawItDrained = step == DRAINED || !has(checkAtClaim)
    }
    :: d_step { heirIsAlive && claimant == Heir && heirSawItDrained && !changed -> changed = true; check() }
    :: d_step { heirIsAlive && !changed && faults > 0 -> faults--; heirIsAlive = false }
    od
}

active proctype watch() {
    timeout;
    promise(finishes, changed || (!heirIsAlive && step == RUNNING && read == EVENTS))
}
