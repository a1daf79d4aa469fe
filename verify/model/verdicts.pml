// Two ranges of a partition with event time meet records of a schema that only some builds know. An operator rejects the schema,
// and the verdict is lifted by hand or once a range can read such a record.

mtype = {
    waitWhileRejecting,   // without it: rangesAgree
    waitWhileLifting,     // without it: rangesAgree
    boundAtFurthest,      // without it: rangesAgree
    verdictBeatsCodec,    // without it: rangesAgree
    storeBeforeUse,       // without it: rangesAgree
    keepInSavepoint,      // without it: rangesAgree
    forgetOnlyWhenPassed  // without it: rangesAgree
}

#define RECORDS 3
#define FAULTS 3
#define SILENT 255
#include "common.h"

#define NO_VERDICT 0
#define ASKING 1
#define STORING 2
#define STANDING 3
#define LIFT_ASKING 4
#define LIFT_STORING 5
#define LIFTED 6
#define FORGOTTEN 7

bool rangesAgree = true, finishes = true;

// The control log, and the phase in the store's copy of it.
byte phase, from, upTo, copied;

// For each range: the phase that its owner has heard of, whether its build knows the schema, and how far it has come.
byte heard[2], read[2], committed[2], rejected[2];
bool knows[2];

// What each has answered the present leader in the present phase.
byte reported[2] = SILENT;

#define isAsking(p) ((p) == ASKING || (p) == LIFT_ASKING)
#define waits(r) (((heard[r] == ASKING || heard[r] == STORING) && has(waitWhileRejecting)) \
    || ((heard[r] == LIFT_ASKING || heard[r] == LIFT_STORING) && read[r] >= from && has(waitWhileLifting)))
#define covered(r) (heard[r] >= STANDING && heard[r] <= LIFTED && read[r] >= from && (heard[r] < LIFTED || read[r] < upTo))
#define outgrown(r) (read[r] < RECORDS && covered(r) && heard[r] < LIFTED && knows[r])
#define bound (has(boundAtFurthest) -> greater(reported[0], reported[1]) : lesser(reported[0], reported[1]))
#define passedByBoth lesser(committed[0], committed[1])

inline enter(newPhase) {
    phase = newPhase;
    reported[0] = SILENT;
    reported[1] = SILENT
}

// A new epoch begins at the last commit, and hears of the verdict together with its grant.
inline newOwner(r) {
    read[r] = committed[r];
    rejected[r] = rejected[r] & (bitOf(committed[r]) - 1);
    heard[r] = phase;
    reported[r] = SILENT
}

proctype range(byte r) {
end:
    do
    :: d_step { heard[r] != phase -> heard[r] = phase }
    :: d_step { read[r] < RECORDS && !waits(r) && !outgrown(r) && (covered(r) || knows[r]) ->
        rejected[r] = rejected[r] | (covered(r) && (has(verdictBeatsCodec) || !knows[r]) -> bitOf(read[r]) : 0);
        read[r]++
    }
    :: d_step { committed[r] < read[r] ->
        committed[r]++;
        promise(rangesAgree, ((rejected[0] ^ rejected[1]) & (bitOf(passedByBoth) - 1)) == 0)
    }
    :: d_step { isAsking(phase) && heard[r] == phase && reported[r] == SILENT -> reported[r] = read[r] }
    :: d_step { phase == STANDING && outgrown(r) -> enter(LIFT_ASKING) }
    // An upgrade comes in the end.
    :: d_step { !knows[r] -> knows[r] = true; newOwner(r) }
    // A move or a failover, to the same build or to an old one.
    :: d_step { faults > 0 -> faults--; newOwner(r) }
    :: d_step { faults > 0 -> faults--; knows[r] = false; newOwner(r) }
    od
}

active proctype leader() {
end:
    do
    :: d_step { phase == NO_VERDICT || phase == STANDING -> enter(phase + 1) }
    :: d_step { phase == ASKING && reported[0] != SILENT && reported[1] != SILENT -> from = bound; enter(STORING) }
    :: d_step { phase == LIFT_ASKING && reported[0] != SILENT && reported[1] != SILENT -> upTo = bound; enter(LIFT_STORING) }
    :: d_step { copied != phase -> copied = phase }
    :: d_step { (phase == STORING || phase == LIFT_STORING) && (copied == phase || !has(storeBeforeUse)) -> enter(phase + 1) }
    :: d_step { phase == LIFTED && (passedByBoth >= upTo || !has(forgetOnlyWhenPassed)) -> enter(FORGOTTEN) }
    // A new leader has no answers.
    :: d_step { faults > 0 -> faults--; enter(phase) }
    // The control log is lost, and the job is recovered from the store's copy.
    :: d_step { faults > 0 -> faults--; enter(copied); newOwner(0); newOwner(1) }
    // Another job goes on from a savepoint.
    :: d_step { faults > 0 ->
        faults--;
        phase = (has(keepInSavepoint) -> phase : NO_VERDICT);
        enter(phase);
        copied = phase;
        newOwner(0);
        newOwner(1)
    }
    od
}

init {
    atomic { run range(0); run range(1) }
    timeout -> promise(finishes, passedByBoth == RECORDS && phase == FORGOTTEN)
}
