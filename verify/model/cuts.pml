// The second half of growth.pml: the watermark with which a new source begins. A range reads two partitions, the second behind a gate,
// when its topic grows. It may be any distance behind, and may fail over. The leader takes ends, and may be replaced.
// The new source reads the first partition too, from where the range had stopped, and may find records there from before the cut.
// Times rise with offsets, so a partition's watermark at an offset is that offset.

mtype = {
    denyAfterEnds,    // without it: noneTooLate
    pauseAtCut,       // without it: noneTooLate
    commitFloor,      // without it: noneTooLate
    lowestOfSources,  // without it: noneTooLate
    awaitFloor,       // without it: asInCalm
    floorFromCut,     // without it: noneTooLate
    takeOffers,       // without it: asInCalm
    logCutAtOnce,     // without it: asInCalm
    noBarrier,        // without it: finishes
    endAtLogEnd       // without it: finishes
}

#define RECORDS 2
#define FAULTS 2
#include "common.h"

#define UNSET 255

bool noneTooLate = true, asInCalm = true, finishes = true;

byte length[2];
bool grown, followed, judged, lost;

// The watermark that a range which kept up had at the growth, and at the last denial of a leader that then saw the growth.
byte calmAtGrowth, calmAtDenial;

// The leader's memory, and the control log.
byte asked[2], denied[2], cut[2];
bool isAsking, hasSeen, isLogged;

// What a standby that was never paused had at its last denial.
byte standby[2];

byte offset[2], committedOffset[2];
bool counted[2];
byte ownOffset;
byte closing, floor = UNSET, committedFloor = UNSET;

// How far the home partition must have come before the gate lets the second one through.
#define isCleared(p) ((p) == 0 || offset[0] == length[0])
#define hasFloor (counted[0] && counted[1])
#define hasNews (denied[0] != length[0] || denied[1] != length[1])
#define mayPass(p) (offset[p] < cut[p] || !has(pauseAtCut) || (has(noBarrier) -> counted[p] : hasFloor))

inline count(p) {
    counted[p] = true;
    floor = (p == 0 || has(lowestOfSources) -> lesser(floor, offset[p]) : floor)
}

inline logCut() {
    cut[0] = denied[0]; cut[1] = denied[1];
    isLogged = true
}

inline newEpoch() {
    offset[0] = committedOffset[0]; offset[1] = committedOffset[1];
    counted[0] = false; counted[1] = false;
    floor = committedFloor
}

active [2] proctype partition() {
    byte p = _pid - 1;
end:
    do
    :: d_step { length[p] < RECORDS && !lost -> length[p]++ }
    // Until it has followed, a range uses a read only after a denial.
    :: d_step { offset[p] < length[p] && isCleared(p) && (followed -> mayPass(p) : !grown) -> offset[p]++ }
    :: d_step { followed && !counted[p] && (offset[p] >= cut[p] || (has(endAtLogEnd) && offset[p] == length[p] && lost)) -> count(p) }
    // Kafka loses a record that nobody has read. The partition then stays quiet.
    :: d_step { isLogged && faults > 0 && offset[p] < length[p] -> faults--; length[p]--; lost = true }
    od
}

active proctype leader() {
end:
    do
    :: d_step { !isAsking && !hasSeen && (has(denyAfterEnds) || !grown) && hasNews -> isAsking = true; asked[0] = UNSET }
    :: d_step { isAsking && asked[0] == UNSET -> asked[0] = length[0]; asked[1] = length[1] }
    :: d_step { isAsking && asked[0] != UNSET && (!grown || !has(denyAfterEnds)) ->
        isAsking = false;
        denied[0] = asked[0]; denied[1] = asked[1];
        asked[0] = 0; asked[1] = 0
    }
    :: d_step { grown && !hasSeen && !isLogged ->
        hasSeen = true; isAsking = false;
        calmAtDenial = greater(calmAtDenial, lesser(denied[0], denied[1]));
        if :: has(logCutAtOnce) -> logCut() :: else fi
    }
    // The standby's offer comes before the job follows. The leader's own ends may be much older.
    :: d_step { grown && isLogged && !followed && !lost && (standby[0] > cut[0] || standby[1] > cut[1]) && calmAtDenial < calmAtGrowth ->
        calmAtDenial = calmAtGrowth;
        if :: has(takeOffers) -> cut[0] = greater(cut[0], standby[0]); cut[1] = greater(cut[1], standby[1]) :: else fi
    }
    :: d_step { faults > 0 -> faults--; isAsking = false; hasSeen = false; denied[0] = 0; denied[1] = 0 }
    // A worker has seen the growth too.
    :: d_step { grown && !followed ->
        if :: !isLogged -> logCut() :: else fi;
        followed = true; hasSeen = true; isAsking = false;
        standby[0] = 0; standby[1] = 0;
        ownOffset = committedOffset[0];
        closing = lesser(committedOffset[0], committedOffset[1]);
        newEpoch()
    }
    od
}

active proctype owner() {
end:
    do
    :: d_step { offset[0] != committedOffset[0] || offset[1] != committedOffset[1] ->
        committedOffset[0] = offset[0]; committedOffset[1] = offset[1];
        committedFloor = (has(commitFloor) -> floor : UNSET)
    }
    :: d_step { faults > 0 -> faults--; newEpoch() }
    // The new source takes a record from before the cut, once its gate has seen the earlier sources at their ends.
    :: d_step { followed && !judged && ownOffset < lesser(cut[0], length[0]) && offset[0] == length[0] && offset[1] == length[1] ->
        promise(noneTooLate, has(floorFromCut) || !hasFloor || floor <= greater(closing, ownOffset));
        ownOffset++
    }
    // It judges its first record from after the cut.
    :: d_step { followed && !judged && ownOffset >= lesser(cut[0], length[0]) && (hasFloor || !has(awaitFloor)) ->
        judged = true;
        promise(noneTooLate, !hasFloor || greater(closing, floor) <= calmAtGrowth);
        promise(asInCalm, lost || (hasFloor -> greater(closing, floor) : closing) >= calmAtDenial)
    }
    od
}

init {
    d_step { grown = true; calmAtGrowth = lesser(length[0], length[1]); standby[0] = length[0]; standby[1] = length[1] };
    timeout -> promise(finishes, judged && offset[0] == length[0] && offset[1] == length[1])
}
