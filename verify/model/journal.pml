// One term's journal: commits that are resent or land late, records of the partition's earlier term, trimming,
// and two closers (a controller and its successor) whose fences may have a zombie's commit between them.

mtype = {
    gapCheck,            // without it: countedCommitsSurvive
    stopOnTrimmedGap,    // without it: countedCommitsSurvive
    sameBytes,           // without it: countedCommitsSurvive
    oneLifePerTerm,      // without it: countedCommitsSurvive
    fenceBeforeRead,     // without it: countedCommitsSurvive
    firstFence,          // without it: closersAgree
    consecutiveNumbers,  // without it: eachCommitOnce
    termInRecords,       // without it: countedCommitsSurvive
    publishBeforeReport  // without it: outputsSurvive
}

#define COMMITS 3
#define FAULTS 3
#define LENGTH (COMMITS + FAULTS + 2)
#include "common.h"

bool countedCommitsSurvive = true, closersAgree = true, eachCommitOnce = true, outputsSurvive = true, finishes = true;

mtype:Kind = { Commit, Fence }
typedef Record { mtype:Kind kind; bool foreign; byte number; bit bytes }
Record log[LENGTH];
byte start, length;

// A copy of a commit that timed out and may still land. Number 0 means none.
byte lateNumber;
bit lateBytes;

// The writer. Every commit restates; `bytes` tells apart two different commits of one number.
byte counted, published, expected;
bit bytes;
byte countedBytes;
byte offsetOf[COMMITS + 1];
bool acknowledged, stopped;
byte acknowledgedAt;

// The control log: the restatement that recovery starts from, and the term's end.
byte recovery = 1;
byte closers;
bool closed;
byte lastCommit, closedBytes, fenceAt;

hidden byte i, taken, takenBytes, applied;
hidden byte fenced;

#define ours(at) (!log[at].foreign || !has(termInRecords))

inline append(newKind, newForeign, newNumber, newBytes) {
    log[length].kind = newKind;
    log[length].foreign = newForeign;
    log[length].number = newNumber;
    log[length].bytes = newBytes;
    length++
}

inline trim(until) {
    for (i : start .. until - 1) {
        log[i].kind = 0;
        log[i].foreign = false;
        log[i].number = 0;
        log[i].bytes = 0
    }
    start = until
}

inline checkSurvival() {
    promise(countedCommitsSurvive,
        !closed || (counted <= lastCommit && ((countedBytes ^ closedBytes) & (bitOf(counted + 1) - 1)) == 0))
}

inline outcomeUnknown() {
    faults--;
    bytes = (has(sameBytes) -> bytes : 1)
}

#define maySend (!stopped && !acknowledged && counted < COMMITS)

active proctype writer() {
end:
    do
    :: d_step { maySend -> acknowledged = true; acknowledgedAt = length; append(Commit, false, counted + 1, bytes) }
    :: d_step { maySend && faults > 0 -> append(Commit, false, counted + 1, bytes); outcomeUnknown() }
    :: d_step { maySend && faults > 0 && lateNumber == 0 ->
        lateNumber = counted + 1;
        lateBytes = bytes;
        outcomeUnknown()
    }
    :: d_step { acknowledged ->
        for (i : expected .. acknowledgedAt - 1) {
            if
            :: i < start -> stopped = stopped || has(stopOnTrimmedGap)
            :: i >= start && log[i].kind == Fence && ours(i) -> stopped = stopped || has(gapCheck)
            :: else
            fi
        }
        if
        :: !stopped ->
            counted++;
            countedBytes = countedBytes | (bytes << counted);
            offsetOf[counted] = expected;
            expected = acknowledgedAt + 1;
            checkSurvival()
        :: else
        fi;
        acknowledged = false;
        acknowledgedAt = 0
    }
    :: d_step { published < counted && !closed -> published++ }
    // The process restarts, and an admission that was meant for its earlier life reaches it.
    :: d_step { !has(oneLifePerTerm) && maySend && faults > 0 && counted == 0 -> faults--; bytes = 1 }
    od
}

// One record of the partition's earlier term may land at any time.
#define mayStray (faults > 0 && !strayed && !closed)

active proctype broker() {
    bool strayed;
end:
    do
    :: d_step { lateNumber != 0 -> append(Commit, false, lateNumber, lateBytes); lateNumber = 0; lateBytes = 0 }
    :: d_step { mayStray -> strayed = true; faults--; append(Commit, true, counted + 1, 1) }
    :: d_step { mayStray -> strayed = true; faults--; append(Fence, true, 0, 0) }
    od
}

active proctype controller() {
end:
    do
    :: d_step { !closed && recovery < counted && (published >= recovery || !has(publishBeforeReport)) -> recovery++ }
    :: d_step { !closed && start < offsetOf[recovery] -> trim(offsetOf[recovery]) }
    :: d_step { closed && start <= fenceAt -> trim(fenceAt + 1) }
    od
}

// Reads from the recovery point to the closer's own fence. The restatement stands for the commits before it.
inline scan(first, ownFence) {
    taken = first - 1;
    applied = taken;
    takenBytes = countedBytes & (bitOf(first) - 1);
    fenced = ownFence;
    for (i : offsetOf[first] .. ownFence - 1) {
        if
        :: i < fenced && ours(i) && log[i].kind == Fence && has(firstFence) -> fenced = i
        :: i < fenced && ours(i) && log[i].kind == Commit && (log[i].number == taken + 1 || !has(consecutiveNumbers)) ->
            taken = log[i].number;
            applied++;
            takenBytes = takenBytes | (log[i].bytes << taken)
        :: else
        fi
    }
    promise(eachCommitOnce, applied == taken);
    promise(outputsSurvive, published >= first - 1)
}

proctype closer(byte id) {
    byte ownFence, first;
end:
    d_step { faults > 0 && closers == id ->
        closers++;
        faults--;
        ownFence = length;
        first = recovery;
        if
        :: has(fenceBeforeRead) -> append(Fence, false, 0, 0)
        :: else
        fi
    }
    d_step {
        // A closer that finds its start trimmed begins again from the control log.
        first = (offsetOf[first] < start -> recovery : first);
        if
        :: offsetOf[first] >= start && offsetOf[first] <= ownFence ->
            scan(first, ownFence);
            promise(closersAgree, !closed || (lastCommit == taken && closedBytes == takenBytes));
            closed = true;
            lastCommit = taken;
            closedBytes = takenBytes;
            fenceAt = fenced;
            checkSurvival()
        :: else
        fi;
        ownFence = 0;
        first = 0
    }
}

init {
    atomic { run closer(0); run closer(1) };
    timeout -> promise(finishes, closed || (!stopped && published == COMMITS))
}
