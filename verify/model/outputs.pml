// One output partition. A term's owner publishes its outputs and lives on as a zombie while two finishers (a controller
// and its successor) complete them; then the next owner publishes. The broker follows Kafka's rules for producer ids.

mtype = {
    sharedProducerId,       // without it: exactlyOnceInOrder
    oneBatchInFlight,       // without it: exactlyOnceInOrder
    scanBeforeFinishing,    // without it: exactlyOnceInOrder
    scanOnlyReplicated,     // without it: exactlyOnceInOrder
    rescanIfOutOfSequence,  // without it: exactlyOnceInOrder
    scanAfterALongWait,     // without it: exactlyOnceInOrder
    stampNotBeforeCommit,   // without it: exactlyOnceInOrder
    stampByBrokersClock,    // without it: exactlyOnceInOrder
    widenScan               // without it: non-progress cycle
}

#define OUTPUTS 3
#define FAULTS 3
#include "common.h"

bool exactlyOnceInOrder = true, finishes = true;

// The partition. The term's outputs have the sequences 0 to OUTPUTS - 1, and the next owner's one output follows.
#define NEXT_OWNERS OUTPUTS
#define LENGTH (2 * OUTPUTS + 1)
byte log[LENGTH], length, replicated;
byte batchStarts, stampedEarly, otherProducers;
byte forgotten;

// A batch that timed out and may still arrive. A count of 0 means none.
byte lateFirst, lateCount;

bool finished, succeeded;

// A sender's clock may be set back. So may a broker's, which matters if the topic puts its own stamps on records.
bool senderSkewed, brokerSkewed;
#define skewed (brokerSkewed || (senderSkewed && !has(stampNotBeforeCommit)))

// Publisher 0 is the owner. Each has a next sequence, and may wait for some records to be replicated before it goes on.
byte nextOf[3], awaits[3], thenNext[3];
byte started = 1, dead;
bool scanDue[3];
#define next nextOf[id]
#define mustScan scanDue[id]

mtype:Answer = { Accepted, OutOfSequence }
hidden byte i, answer, needs, lastKnown, found;

#define ofTheTerm(at) (!member(at, otherProducers))
#define remembered(at) (at >= forgotten && ofTheTerm(at))

inline write(first, count, foreign) {
    batchStarts = batchStarts | bitOf(length);
    for (i : first .. first + count - 1) {
        log[length] = i;
        otherProducers = otherProducers | (foreign << length);
        stampedEarly = stampedEarly | (skewed << length);
        length++
    }
    answer = Accepted;
    needs = length
}

// The answer is held back until the first `needs` records are replicated, for a repeated batch too.
inline produce(first, count, foreign) {
    answer = OutOfSequence;
    needs = 0;
    lastKnown = 255;
    for (i : 0 .. length - 1) {
        lastKnown = (remembered(i) -> log[i] : lastKnown);
        if
        :: (remembered(i) && !foreign && log[i] == first && member(i, batchStarts) && i + count <= length
                && (((batchStarts | bitOf(length)) >> (i + 1)) & (bitOf(count) - 1)) == bitOf(count - 1)) ->
            answer = Accepted;
            needs = i + count
        :: else
        fi
    }
    if
    :: answer != Accepted && (foreign || lastKnown == 255 || lastKnown + 1 == first) -> write(first, count, foreign)
    :: else
    fi
}

// A scan starts at the first record stamped at or after the commit's time, or, widened, at the partition's start.
inline scan() {
    found = 0;
    for (i : 0 .. (has(scanOnlyReplicated) -> replicated : length) - 1) {
        found = (ofTheTerm(i) && (found > 0 || wide || !member(i, stampedEarly)) -> log[i] + 1 : found)
    }
    wide = has(widenScan) && (wide || (refused && found <= next));
    next = greater(next, found);
    refused = false;
    mustScan = false
}

#define ownId (id > 0 && !has(sharedProducerId))
#define maySend (!member(id, dead) && awaits[id] == 0 && !mustScan && next < OUTPUTS)

inline send(count) {
    produce(next, count, ownId);
    if
    :: answer == Accepted -> awaits[id] = needs; thenNext[id] = next + count
    :: answer == OutOfSequence && has(rescanIfOutOfSequence) -> mustScan = true; refused = true
    :: else -> next = next + count
    fi
}

inline sendLate(count) {
    faults--;
    lateFirst = next;
    lateCount = count;
    next = (has(oneBatchInFlight) -> next : next + count)
}

// Publishers cut their batches differently: one output, or all that are left.
proctype publisher(byte id) {
    bool refused, wide;
end:
    do
    :: d_step { maySend -> send(1) }
    :: d_step { maySend -> send(OUTPUTS - next) }
    :: d_step { maySend && faults > 0 && lateCount == 0 -> sendLate(1) }
    :: d_step { maySend && faults > 0 && lateCount == 0 -> sendLate(OUTPUTS - next) }
    :: d_step { awaits[id] > 0 && awaits[id] <= replicated ->
        next = thenNext[id];
        awaits[id] = 0;
        thenNext[id] = 0
    }
    // Replication is not put off for ever, so each scan that overtakes it is a fault.
    :: d_step { mustScan && awaits[id] == 0 && (replicated == length || faults > 0) ->
        faults = faults - (replicated < length);
        scan()
    }
    :: d_step { id > 0 && next == OUTPUTS && !finished -> finished = true }
    od
}

inline truncate() {
    for (i : replicated .. length - 1) {
        log[i] = 0
    }
    length = replicated;
    batchStarts = batchStarts & (bitOf(length) - 1);
    stampedEarly = stampedEarly & (bitOf(length) - 1);
    otherProducers = otherProducers & (bitOf(length) - 1);
    for (i : 0 .. 2) {
        awaits[i] = (awaits[i] > length -> 0 : awaits[i])
    }
    succeeded = succeeded && length > OUTPUTS
}

// The fault model: no batch is on its way or unreplicated for a whole day, and a broker that forgets an id had a right clock.
#define mayForget (lateCount == 0 && replicated == length && length > forgotten && !brokerSkewed)

inline aDayPasses() {
    for (i : 0 .. started - 1) {
        scanDue[i] = scanDue[i] || has(scanAfterALongWait)
    }
    forgotten = length
}

active proctype broker() {
end:
    do
    :: d_step { replicated < length ->
        do
        :: promise(exactlyOnceInOrder, log[replicated] == replicated);
            replicated++;
            if
            :: replicated == length || member(replicated, batchStarts) -> break
            :: else
            fi
        od;
        skip
    }
    :: d_step { lateCount > 0 -> produce(lateFirst, lateCount, false); lateFirst = 0; lateCount = 0 }
    :: d_step { faults > 0 && replicated < length -> faults--; truncate() }
    :: d_step { faults > 0 && mayForget -> faults--; aDayPasses() }
    :: d_step { faults > 0 && mayForget && senderSkewed && !has(stampByBrokersClock) -> forgotten = length }
    :: d_step { faults > 0 && !senderSkewed -> faults--; senderSkewed = true }
    :: d_step { faults > 0 && !brokerSkewed && forgotten == 0 -> faults--; brokerSkewed = true }
    :: d_step { finished && !succeeded -> succeeded = true; write(NEXT_OWNERS, 1, true) }
    od
}

// A finisher starts from what the journal says is published, which may be less than the owner knows.
inline startFinisher(noted) {
    faults--;
    nextOf[started] = noted;
    scanDue[started] = has(scanBeforeFinishing);
    run publisher(started);
    started++
}

init {
    run publisher(0);
    do
    :: atomic { faults > 0 && started < 3 -> startFinisher(0) }
    :: atomic { faults > 0 && started < 3 -> startFinisher(nextOf[0]) }
    :: d_step { started > 1 && !member(started - 2, dead) -> dead = dead | bitOf(started - 2) }
    :: timeout -> break
    od;
    promise(finishes, replicated == OUTPUTS + (started > 1))
}
