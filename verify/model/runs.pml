// The collector against runs in the snapshot store, while a range is compacted and split, reports are late,
// terms end, and the controller is replaced or goes on as a zombie.

mtype = {
    floorOfRestatement,      // without it: liveRunsStay
    rootsOfPredecessors,     // without it: liveRunsStay
    waitForEverySuccessor,   // without it: liveRunsStay
    waitForAdoptedInReport,  // without it: liveRunsStay
    unknownWriterIsOpen,     // without it: liveRunsStay
    proveStillLeading,       // without it: liveRunsStay
    sweepEndedTerms          // without it: finishes
}

#define FAULTS 2
#include "common.h"

bool liveRunsStay = true, finishes = true;

// Term 0 holds epoch 0, which is split into epochs 1 and 2 of terms 1 and 2. Terms 0 and 1 each write one run,
// which bears their number and replaces their whole lineage; term 0 starts from an older run. So a lineage is one run.
#define TERMS 3
#define OLDER 3
#define NONE 4

byte uploads = bitOf(OLDER);

// The workers: the lineage in memory, and the last committed restatement with the floor that it was sealed with.
byte lineage[TERMS] = NONE, restated[TERMS] = NONE;
byte added, floorPassed, started = 1;
bool released;

// The control log. `closedAt` is what a successor, here or beyond this model, starts from.
byte closed, closedAt[TERMS] = NONE, adopted, admitted = 1, ended;

// What the collector knows. A zombie's copy of the control log stands still, but reports go on reaching it.
byte seenClosed, seenAdopted, seenAdmitted = 1, seenEnded;
bool zombie;
typedef Report { bool given; byte lineage = NONE; bool floorPassed }
Report reports[TERMS], late;
byte lateTerm;
byte condemned;

hidden byte k, needed, floor;

inline check() {
    needed = (restated[1] == NONE || restated[2] == NONE -> bitOf(closedAt[0]) : 0);
    for (k : 0 .. TERMS - 1) {
        needed = needed | (member(k, closed) -> (k > 0 -> bitOf(closedAt[k]) : 0) : bitOf(restated[k]))
    }
    promise(liveRunsStay, (needed & condemned) == 0)
}

inline refresh() {
    if
    :: !zombie -> seenClosed = closed; seenAdopted = adopted; seenAdmitted = admitted; seenEnded = ended
    :: else
    fi
}

inline receive(from, newLineage, newFloor) {
    reports[from].given = true;
    reports[from].lineage = newLineage;
    reports[from].floorPassed = newFloor;
    adopted = adopted | ((!zombie && newLineage != NONE) << from);
    refresh()
}

#define floorNow (member(term, (has(floorOfRestatement) -> floorPassed : added)))
#define isNews \
    (!reports[term].given || reports[term].lineage != restated[term] || reports[term].floorPassed != floorNow)
#define open (member(term, admitted & ~ended))

proctype worker(byte term) {
end:
    do
    :: d_step { open && !member(term, started) && (released || member(0, closed)) ->
        started = started | bitOf(term);
        lineage[term] = (member(0, closed) -> closedAt[0] : restated[0])
    }
    :: d_step { open && term < 2 && lineage[term] != NONE && !member(term, uploads) -> uploads = uploads | bitOf(term) }
    :: d_step { open && member(term, uploads & ~added) ->
        added = added | bitOf(term);
        lineage[term] = (term == 0 && released -> lineage[term] : term)
    }
    :: d_step { open && (restated[term] != lineage[term] || member(term, added & ~floorPassed)) ->
        restated[term] = lineage[term];
        floorPassed = floorPassed | (added & bitOf(term));
        check()
    }
    :: d_step { open && term == 0 && !released && admitted > 1 && restated[0] == lineage[0] -> released = true }
    :: d_step { open && term == 0 && member(0, closed) && lineage[0] != NONE -> lineage[0] = NONE }
    :: d_step { open && isNews -> floor = floorNow; receive(term, restated[term], floor) }
    // A report is held up, so that it can arrive after newer ones or at the next leader.
    :: d_step { open && faults > 0 && !late.given && !member(term, floorPassed) ->
        faults--;
        late.given = true;
        late.lineage = restated[term];
        late.floorPassed = floorNow;
        lateTerm = term
    }
    :: d_step { open && faults > 0 ->
        faults--;
        ended = ended | bitOf(term);
        lineage[term] = NONE;
        if
        :: !member(term, closed) && restated[term] != NONE ->
            closed = closed | bitOf(term);
            closedAt[term] = restated[term]
        :: else
        fi;
        added = added & ~bitOf(term);
        floorPassed = floorPassed & ~bitOf(term);
        started = started | bitOf(term);
        refresh();
        check()
    }
    od
}

#define seenOpen(term) (member(term, seenAdmitted & ~seenEnded))
#define reported(term) (!seenOpen(term) || (reports[term].given \
    && (reports[term].lineage != NONE || !member(term, seenAdopted & ~seenClosed) || !has(waitForAdoptedInReport))))
#define SUCCESSORS (bitOf(1) | bitOf(2))
#define settled ((seenClosed | seenAdopted) & SUCCESSORS)
#define predecessorIsRoot (member(0, seenClosed) && has(rootsOfPredecessors) \
    && (has(waitForEverySuccessor) -> settled != SUCCESSORS : settled == 0))
#define rootOf(term) (member(term, seenClosed) -> (term > 0 || predecessorIsRoot -> bitOf(closedAt[term]) : 0) \
    : (seenOpen(term) -> bitOf(reports[term].lineage) : 0))
#define writerIsPast(term) ((member(term, seenEnded) && has(sweepEndedTerms)) \
    || (seenOpen(term) && reports[term].floorPassed) \
    || (!member(term, seenAdmitted) && !has(unknownWriterIsOpen)))
#define garbage ((writerIsPast(0) | writerIsPast(1) << 1 | writerIsPast(2) << 2 | bitOf(OLDER)) \
    & ~(rootOf(0) | rootOf(1) | rootOf(2)))

#define mayCollect (reported(0) && reported(1) && reported(2) && (!zombie || !has(proveStillLeading)))

active proctype controller() {
end:
    do
    :: d_step { admitted == 1 -> admitted = admitted | SUCCESSORS; refresh() }
    :: d_step { released && !member(0, closed) -> closed = closed | 1; closedAt[0] = restated[0]; refresh() }
    :: d_step { late.given ->
        receive(lateTerm, late.lineage, late.floorPassed);
        late.given = false;
        late.lineage = NONE;
        late.floorPassed = false;
        lateTerm = 0
    }
    :: d_step { faults > 0 && !zombie -> faults--; zombie = true }
    // The zombie stops, and the real leader takes the collector's part, with no reports yet.
    :: d_step { zombie ->
        zombie = false;
        for (k : 0 .. TERMS - 1) {
            reports[k].given = false;
            reports[k].lineage = NONE;
            reports[k].floorPassed = false
        }
        refresh()
    }
    od
}

// The listing and the deletes may come at any later time, so a run counts as deleted from the moment it is condemned.
active proctype collector() {
end:
    do
    :: d_step { mayCollect && (garbage & uploads & ~condemned) != 0 -> condemned = condemned | garbage; check() }
    od
}

init {
    atomic { lineage[0] = OLDER; restated[0] = OLDER; run worker(0); run worker(1); run worker(2) };
    timeout -> d_step { check(); promise(finishes, subset(uploads, needed | condemned)) }
}
