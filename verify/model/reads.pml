// A read of one key, which may go to either owner, while the key moves by a release or a fence.
// The key's state is the number of events that it reflects.

mtype = {
    waitForCommit,          // without it: onlyCommitted
    inFlightIsUncommitted,  // without it: onlyCommitted
    sealedAfterRequest,     // without it: neverBackInTime
    refuseOnceStopped,      // without it: neverBackInTime
    commitForReaders        // without it: finishes
}

#define EVENTS 3
#define FAULTS 1
#include "common.h"

bool onlyCommitted = true, neverBackInTime = true, finishes = true;

#define OLD 0
#define NEW 1

mtype:Phase = { Waiting, Running, Stopped, Dead }
mtype:Flight = { Sealed, Landed, Void }

mtype:Phase phase[2] = Waiting;
byte state[2], sealedState[2], countedState[2];
mtype:Flight flight[2];
bool releaseSealed, released, fenced;

// The read waits for an owner's next commit, then for the one in flight, and may then be answered.
bool forNextCommit[2], forThisCommit[2], confirmed, answered;

// The last state in the journals.
byte committed;

#define wantsCommit (state[id] > countedState[id] || (phase[id] == Stopped && !releaseSealed) \
    || (forNextCommit[id] && has(commitForReaders)))

proctype owner(bit id) {
end:
    do
    :: d_step { id == NEW && phase[id] == Waiting && (released || fenced) ->
        phase[id] = Running;
        state[id] = committed;
        countedState[id] = committed
    }
    :: d_step { phase[id] == Running && state[id] < EVENTS -> state[id]++ }
    :: d_step { id == OLD && phase[id] == Running -> phase[id] = Stopped }
    :: d_step { phase[id] != Dead && flight[id] == 0 && wantsCommit ->
        flight[id] = Sealed;
        sealedState[id] = state[id];
        releaseSealed = releaseSealed || phase[id] == Stopped;
        forThisCommit[id] = forNextCommit[id];
        forNextCommit[id] = false
    }
    :: d_step { flight[id] == Sealed && id == OLD && fenced -> flight[id] = Void }
    :: d_step { flight[id] == Sealed && (id == NEW || !fenced) ->
        flight[id] = Landed;
        committed = greater(committed, sealedState[id])
    }
    :: d_step { flight[id] == Void -> flight[id] = 0; phase[id] = Dead }
    :: d_step { flight[id] == Landed ->
        flight[id] = 0;
        countedState[id] = sealedState[id];
        released = releaseSealed;
        confirmed = confirmed || forThisCommit[id];
        forThisCommit[id] = false
    }
    :: d_step { id == OLD && faults > 0 -> faults--; fenced = true }
    od
}

#define serves (phase[at] == Running || (phase[at] == Stopped && !has(refuseOnceStopped)))
#define nothingUncommitted \
    (state[at] == (flight[at] == 0 || has(inFlightIsUncommitted) -> countedState[at] : sealedState[at]))

inline evaluate() {
    answer = state[at];
    confirmed = (stale && nothingUncommitted) || !has(waitForCommit);
    forThisCommit[at] = !confirmed && flight[at] != 0 && answer == sealedState[at] && !has(sealedAfterRequest);
    forNextCommit[at] = !confirmed && !forThisCommit[at]
}

// Another reader may have been shown anything that was committed when this one asked, so that is its floor.
proctype reader() {
    bit at;
    bool stale;
    byte floor, answer;
    atomic {
        floor = committed;
        select (at : OLD .. NEW);
        select (stale : 0 .. 1)
    }
    if
    :: d_step { serves -> evaluate() }
        if
        :: d_step { confirmed ->
            promise(onlyCommitted, answer <= committed);
            promise(neverBackInTime, stale || answer >= floor)
        }
        :: phase[at] == Dead
        fi
    :: !serves
    fi;
    answered = true
}

init {
    atomic { phase[OLD] = Running; run owner(OLD); run owner(NEW); run reader() };
    timeout -> promise(finishes, answered && committed == EVENTS)
}
