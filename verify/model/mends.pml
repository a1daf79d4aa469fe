// One mend of one value, sent again and again to either owner, while events change the value and the key moves by a release or a fence.
// Events flip the value, so it can change and change back. The mend expects 0 and writes 1.

mtype = {
    comparesVersion,    // without it: erasesNoEvent
    restartsCalls,      // without it: erasedByNoEvent
    keepsReceipt,       // without it: madeOnce
    keepsRefusal,       // without it: oneVerdict
    answersAfterCommit, // without it: oneVerdict
    obeysStop           // without it: savedIfMade
}

#define EVENTS 2
#define COPIES 3
#define FAULTS 1
#include "common.h"

bool erasesNoEvent = true, erasedByNoEvent = true, madeOnce = true, oneVerdict = true, savedIfMade = true, finishes = true;

#define OLD 0
#define NEW 1

mtype:Phase = { Waiting, Running, Stopped, Dead }
mtype:Verdict = { Made, Refused }

typedef Key { bit value; byte events; byte mends; mtype:Verdict receipt }

mtype:Phase phase[2] = Waiting;
Key state[2], sealed[2], committed;
bool isDirty[2], inFlight[2], hasLanded[2], releaseSealed, released, fenced;

// An event that has been run ahead of its turn, and the value that it read.
bool isStarted[2];
bit hasRead[2];

// Answers that wait for the next commit, and for the one in flight.
mtype:Verdict forNext[2], forThis[2];
bool toldMade, toldRefused;
byte copies = COPIES;

// A savepoint that stops the job.
bool isStopped, isSaved;
byte savedMends;

inline copy(to, from) { to.value = from.value; to.events = from.events; to.mends = from.mends; to.receipt = from.receipt }

inline tell(told) {
    toldMade = toldMade || told == Made;
    toldRefused = toldRefused || told == Refused
}

inline judge() {
    promise(madeOnce, committed.mends <= 1);
    promise(oneVerdict, !(toldMade && committed.mends == 0) && !(toldRefused && committed.mends > 0));
    promise(savedIfMade, !isSaved || committed.mends == savedMends)
}

proctype owner(bit id) {
    mtype:Verdict verdict;
end:
    do
    :: d_step { id == NEW && phase[id] == Waiting && (released || fenced) -> phase[id] = Running; copy(state[id], committed) }
    :: d_step { phase[id] == Running && !isStarted[id] && state[id].events < EVENTS ->
        isStarted[id] = true;
        hasRead[id] = state[id].value
    }
    :: d_step { phase[id] == Running && isStarted[id] && !isStopped ->
        promise(erasedByNoEvent, hasRead[id] == state[id].value);
        state[id].value = 1 - hasRead[id];
        state[id].events++;
        isStarted[id] = false;
        isDirty[id] = true
    }
    :: d_step { phase[id] == Running && copies > 0 && forNext[id] == 0 && (!isStopped || !has(obeysStop)) ->
        copies--;
        verdict = state[id].receipt;
        if
        :: verdict == 0 && (state[id].value == 0 || !has(comparesVersion)) ->
            promise(erasesNoEvent, state[id].value == 0);
            verdict = Made;
            state[id].value = 1;
            state[id].mends++;
            state[id].receipt = (has(keepsReceipt) -> Made : 0);
            isStarted[id] = isStarted[id] && !has(restartsCalls)
        :: verdict == 0 && state[id].value != 0 && has(comparesVersion) ->
            verdict = Refused;
            state[id].receipt = (has(keepsRefusal) -> Refused : 0)
        :: else
        fi;
        isDirty[id] = true;
        if
        :: has(answersAfterCommit) -> forNext[id] = verdict
        :: else -> tell(verdict)
        fi;
        verdict = 0;
        judge()
    }
    :: d_step { id == OLD && phase[id] == Running -> phase[id] = Stopped; isDirty[id] = true }
    :: d_step { phase[id] != Dead && !inFlight[id] && isDirty[id] ->
        inFlight[id] = true;
        isDirty[id] = false;
        copy(sealed[id], state[id]);
        releaseSealed = releaseSealed || phase[id] == Stopped;
        forThis[id] = forNext[id];
        forNext[id] = 0
    }
    :: d_step { inFlight[id] && !hasLanded[id] && id == OLD && fenced -> inFlight[id] = false; phase[id] = Dead }
    :: d_step { inFlight[id] && !hasLanded[id] && (id == NEW || !fenced) ->
        hasLanded[id] = true;
        copy(committed, sealed[id]);
        judge()
    }
    :: d_step { hasLanded[id] ->
        inFlight[id] = false;
        hasLanded[id] = false;
        released = releaseSealed;
        tell(forThis[id]);
        forThis[id] = 0;
        judge()
    }
    :: d_step { id == OLD && faults > 0 -> faults--; fenced = true }
    :: d_step { id == NEW && phase[id] == Running && !isStopped -> isStopped = true }
    :: d_step { id == NEW && isStopped && !isSaved && !isDirty[id] && !inFlight[id] -> isSaved = true; savedMends = committed.mends }
    od
}

init {
    atomic { phase[OLD] = Running; run owner(OLD); run owner(NEW) };
    timeout -> promise(finishes, isSaved)
}
