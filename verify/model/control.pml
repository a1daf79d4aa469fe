// Controllers that take the control log from each other, so that two may think they lead: claims, replay, resent and
// late records, restating and trimming, and the order of the assignments that they send.

mtype = {
    claimBeforeRead,      // without it: effectsSurvive
    gapCheck,             // without it: effectsSurvive
    ownClaimFences,       // without it: effectsSurvive
    durableBeforeEffect,  // without it: effectsSurvive
    claimInRecords,       // without it: effectsSurvive
    consecutiveNumbers,   // without it: effectsSurvive
    claimInVersion        // without it: assignmentsAdvance
}

#define RECORDS 3
#define FAULTS 3
#define LENGTH (2 * (RECORDS + FAULTS))
#include "common.h"

bool effectsSurvive = true, assignmentsAdvance = true, finishes = true;

// All that a controller knows is its history: the decisions so far, as digits in base 3 that say who made each.
#define extended(history, id) ((history) * 3 + (id) + 1)
#define isPrefix(a, b) ((a) == 0 || (a) == (b) || (a) == (b) / 3 || (a) == (b) / 9 || (a) == (b) / 27)

mtype:Kind = { Claim, Decision, Restatement }
typedef Record { mtype:Kind kind; bit author; byte claim; byte number; byte history }
Record log[LENGTH], late, nothing;
byte start, length, trimTo, records;

// The longest history that has had an effect, and the assignment that a worker holds.
byte effective;
byte heldVersion, heldHistory;

#define copy(to, from) \
    to.kind = from.kind; to.author = from.author; to.claim = from.claim; \
    to.number = from.number; to.history = from.history

hidden byte i, lastClaim, lastNumber, replayed, deposed;

// The first record of a trimmed log is a restatement that counted, and is taken on trust.
inline replay(until) {
    lastClaim = log[start].claim;
    lastNumber = log[start].number;
    replayed = log[start].history;
    for (i : start .. until - 1) {
        if
        :: log[i].kind == Claim -> lastClaim = i; lastNumber = 0
        :: (i > start && log[i].kind != Claim
                && (log[i].claim == lastClaim || !has(claimInRecords))
                && (log[i].number == lastNumber + 1 || !has(consecutiveNumbers))) ->
            lastNumber = log[i].number;
            replayed = (log[i].kind == Decision -> extended(replayed, log[i].author) : log[i].history)
        :: else
        fi
    }
}

// Whoever led next would know of every effect, and effects never come from two different histories.
inline takeEffect(history) {
    promise(effectsSurvive, isPrefix(effective, history) || isPrefix(history, effective));
    effective = greater(effective, history);
    checkReplay()
}

inline checkReplay() {
    replay(length);
    promise(effectsSurvive, isPrefix(effective, replayed))
}

inline append(record) {
    copy(log[length], record);
    length++;
    checkReplay()
}

mtype:Role = { Standby, Claiming, Leading }
byte leaders;

inline standBy() {
    role = Standby;
    leaders--;
    claim = 0;
    number = 0;
    known = 0;
    expected = 0
}

inline prepare(newKind) {
    sending.kind = newKind;
    sending.author = id;
    sending.claim = claim;
    sending.number = (newKind == Claim -> 0 : number + 1);
    sending.history = (newKind == Restatement -> known : 0)
}

inline settleClaim() {
    if
    :: start > acknowledgedAt -> standBy()
    :: else ->
        replay(acknowledgedAt);
        known = (has(claimBeforeRead) -> replayed : known);
        role = Leading;
        claim = acknowledgedAt;
        expected = acknowledgedAt + 1;
        assignment = 0;
        version = 0;
        // A new leader tells the workers what it has replayed.
        takeEffect(known)
    fi
}

inline settleRecord() {
    deposed = false;
    for (i : expected .. acknowledgedAt - 1) {
        deposed = deposed || i < start || (log[i].kind == Claim && (log[i].author != id || has(ownClaimFences)))
    }
    if
    :: deposed && has(gapCheck) -> standBy()
    :: else ->
        number++;
        expected = acknowledgedAt + 1;
        trimTo = (sending.kind == Restatement -> greater(trimTo, acknowledgedAt) : trimTo);
        assignment = known;
        version = (has(claimInVersion) -> claim * (RECORDS + 1) + number : number);
        takeEffect(known)
    fi
}

#define maySend (sending.kind != 0 && !acknowledged)
#define mayWrite (role == Leading && sending.kind == 0 && records < RECORDS)

proctype controller(bit id) {
    mtype:Role role = Standby;
    byte claim, number, known, expected, acknowledgedAt, assignment, version;
    bool acknowledged;
    Record sending;
end:
    do
    // Taking the log from a live leader is a fault: a timeout that was wrong.
    :: d_step { role == Standby && (leaders == 0 || faults > 0) ->
        faults = faults - (leaders > 0);
        leaders++;
        role = Claiming;
        replay(length);
        known = (has(claimBeforeRead) -> 0 : replayed);
        prepare(Claim)
    }
    :: d_step { mayWrite ->
        records++;
        known = extended(known, id);
        prepare(Decision);
        takeEffect((has(durableBeforeEffect) -> 0 : known))
    }
    :: d_step { mayWrite && known != 0 && trimTo == 0 -> records++; prepare(Restatement) }
    :: d_step { maySend -> acknowledged = true; acknowledgedAt = length; append(sending) }
    :: d_step { maySend && faults > 0 && late.kind == 0 -> faults--; copy(late, sending) }
    :: d_step { acknowledged ->
        if
        :: role == Claiming -> settleClaim()
        :: else -> settleRecord()
        fi;
        acknowledged = false;
        acknowledgedAt = 0;
        copy(sending, nothing)
    }
    :: d_step { version > heldVersion ->
        promise(assignmentsAdvance, isPrefix(heldHistory, assignment));
        heldVersion = version;
        heldHistory = assignment
    }
    od
}

// A copy that timed out lands at any time, before or after the one that was sent in its place.
active proctype broker() {
end:
    do
    :: d_step { late.kind != 0 -> append(late); copy(late, nothing) }
    :: d_step { trimTo > start -> start = trimTo; checkReplay() }
    od
}

init {
    atomic { run controller(0); run controller(1) };
    timeout -> promise(finishes, leaders > 0 && records == RECORDS)
}
