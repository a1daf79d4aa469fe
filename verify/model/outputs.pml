// One output partition. A term's owner publishes its outputs and lives on as a zombie while two finishers (a controller
// and its successor) complete them; then the next owner publishes. The broker follows Kafka's rules for producer ids.
// Its producer state and its records can each be lost without the other, and an operator settles what is then unknown.

mtype = {
    sharedProducerId,         // without it: exactlyOnceInOrder
    oneBatchInFlight,         // without it: exactlyOnceInOrder
    searchBeforeFinishing,    // without it: exactlyOnceInOrder
    searchIfOutOfSequence,    // without it: exactlyOnceInOrder
    stampByEvidence,          // without it: exactlyOnceInOrder
    refuseOldStamps,          // without it: exactlyOnceInOrder
    askProducerState,         // without it: blocksOnlyIfUnknown
    waitForReplication,       // without it: exactlyOnceInOrder
    readEndBeforeState,       // without it: exactlyOnceInOrder
    blockIfOffsetsDeleted,    // without it: exactlyOnceInOrder
    resumeOnlyThatDoubt,      // without it: exactlyOnceInOrder
    checkFenceAfterSearch,    // without it: exactlyOnceInOrder
    waitBeforeSkipping,       // without it: exactlyOnceInOrder
    checkFloorsEpoch,         // without it: exactlyOnceInOrder
    stampByBrokersClock,      // without it: exactlyOnceInOrder
    shortcutOnlyIfNeverSent,  // without it: exactlyOnceInOrder
    waivedCommitIsNoEvidence, // without it: exactlyOnceInOrder
    bindToConnection,         // without it: exactlyOnceInOrder
    nameTheTopicsId           // without it: exactlyOnceInOrder
}

#define OUTPUTS 3
#define FAULTS 3
#include "common.h"

bool exactlyOnceInOrder = true, blocksOnlyIfUnknown = true, finishes = true;

// The partition. The term's outputs have the sequences 0 to OUTPUTS - 1, and the next owner's one output follows.
#define NEXT_OWNERS OUTPUTS
#define LENGTH (4 * OUTPUTS + 1)
byte log[LENGTH], length, replicated;
short batchStarts, otherProducers, deleted;
byte forgotten;

// What a reader expects next, and how far the operator has agreed that it may be disappointed.
byte expected, mayRepeat, mayLose;

// A batch that timed out and may still arrive. A count of 0 means none.
byte lateFirst, lateCount;

// The owner's outputs before this sequence may have been written by a request that it got no answer to.
byte unansweredThrough;

// The owner may go on from a commit once each time that its evidence has lapsed.
bit shortcuts;

bool finished, succeeded, senderSkewed, cutBack;

// Publisher 0 is the owner. Each has a next sequence and a floor, and may wait for some records to be replicated before it goes on.
byte nextOf[3], floorOf[3], awaits[3], thenNext[3], thenFloor[3], behindAtOf[3];
byte started = 1, dead;

// The publishers that have searched since they were fenced. Their fence check never passes.
byte lapsed;
bool searchDue[3];
#define next nextOf[id]
#define floor floorOf[id]
#define behindAt behindAtOf[id]
#define mustSearch searchDue[id]

// The latest resumption in the control log, which only finishers hear of.
bool resumed, mustFence;
byte resumedNext, resumedFloor;

mtype:Answer = { Accepted, OutOfSequence }
hidden byte i, answer, needs, lastKnown, lastKnownEnd, found, gone;

#define ofTheTerm(at) (!member(at, otherProducers))
#define remembered(at) (at >= forgotten && ofTheTerm(at))

inline write(first, count, foreign) {
    batchStarts = batchStarts | bitOf(length);
    for (i : first .. first + count - 1) {
        log[length] = i;
        otherProducers = otherProducers | (foreign << length);
        length++
    }
    answer = Accepted;
    needs = length
}

inline describeProducer() {
    lastKnown = 255;
    for (i : 0 .. length - 1) {
        lastKnown = (remembered(i) -> log[i] : lastKnown);
        lastKnownEnd = (remembered(i) -> i + 1 : lastKnownEnd)
    }
}

// The answer is held back until the first `needs` records are replicated, for a repeated batch too.
inline produce(first, count, foreign) {
    describeProducer();
    answer = OutOfSequence;
    needs = 0;
    for (i : 0 .. length - 1) {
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

// Finds the last sequence that is left after the floor, and counts the offsets that are gone after it.
inline scan() {
    found = 0;
    gone = 0;
    for (i : floor .. replicated - 1) {
        if
        :: member(i, deleted) -> gone++
        :: !member(i, deleted) && ofTheTerm(i) -> found = log[i] + 1; gone = 0
        :: else
        fi
    }
}

// Without readEndBeforeState, the end is taken when the answer comes, by which time it may cover another publisher's batch.
#define LATER 255

// A commit that counts shows that no finisher has been at work. Once the journal is waived, commits count whether or not one has.
#define commitIsEvidence (started == 1 || !has(waivedCommitIsNoEvidence))
#define neverSent (unansweredThrough <= next || !has(shortcutOnlyIfNeverSent))
#define knowsItIsLacking (id == 0 && commitIsEvidence && neverSent)

inline search() {
    describeProducer();
    mustSearch = false;
    shortcuts = shortcuts && id > 0;
    behindAt = 0;
    lapsed = lapsed | (id < started - 1 && has(checkFenceAfterSearch) -> bitOf(id) : 0);
    if
    :: id > 0 && resumed && next <= resumedNext && floor <= resumedFloor -> next = resumedNext; floor = resumedFloor
    :: else
    fi;
    if
    // This looks like a lost tail, and blocks until the log has changed. Here it only follows a resend or a skip.
    :: lastKnown != 255 && lastKnown + 1 < next && next < OUTPUTS && has(askProducerState) -> mustSearch = true; behindAt = length
    :: lastKnown != 255 && (lastKnown + 1 >= next || next == OUTPUTS) && has(askProducerState) ->
        if
        :: has(waitForReplication) ->
            awaits[id] = lastKnownEnd;
            thenNext[id] = greater(next, lastKnown + 1);
            thenFloor[id] = (has(readEndBeforeState) -> replicated : LATER)
        :: else -> next = greater(next, lastKnown + 1)
        fi
    :: else ->
        scan();
        next = greater(next, found);
        if
        :: gone > 0 && next < OUTPUTS && !knowsItIsLacking && has(blockIfOffsetsDeleted) && (has(resumeOnlyThatDoubt) || !resumed) ->
            promise(blocksOnlyIfUnknown, lastKnown == 255);
            inDoubt = lesser(gone, OUTPUTS - next);
            doubtEnd = replicated
        :: else -> floor = replicated
        fi
    fi
}

// The operator may take any time. Later searches by a blocked publisher are left out, since it sends nothing meanwhile.
inline resume(skipped) {
    mayRepeat = mayRepeat + inDoubt - skipped;
    mayLose = mayLose + skipped;
    resumed = true;
    resumedNext = next + skipped;
    resumedFloor = doubtEnd;
    inDoubt = 0;
    doubtEnd = 0;
    mustSearch = true
}

#define ownId (id > 0 && !has(sharedProducerId))
#define maySend (!member(id, dead) && !member(id, lapsed) && awaits[id] == 0 && !mustSearch && inDoubt == 0 && next < OUTPUTS)
#define isLeading (id > 0 && id == started - 1)

inline send(count) {
    produce(next, count, ownId);
    if
    :: answer == Accepted -> awaits[id] = needs; thenNext[id] = next + count; thenFloor[id] = needs
    :: answer == OutOfSequence && has(searchIfOutOfSequence) -> mustSearch = true
    :: else -> next = next + count
    fi
}

inline sendLate(count) {
    faults--;
    lateFirst = next;
    lateCount = count;
    unansweredThrough = (id == 0 && commitIsEvidence -> greater(unansweredThrough, next + count) : unansweredThrough);
    next = (has(oneBatchInFlight) -> next : next + count)
}

// Publishers cut their batches differently, and differently after a refusal: one output, or all that are left.
proctype publisher(byte id) {
    byte inDoubt, doubtEnd;
end:
    do
    :: d_step { maySend -> send(1) }
    :: d_step { maySend -> send(OUTPUTS - next) }
    :: d_step { maySend && faults > 0 && lateCount == 0 -> sendLate(1) }
    :: d_step { maySend && faults > 0 && lateCount == 0 -> sendLate(OUTPUTS - next) }
    :: d_step { awaits[id] > 0 && awaits[id] <= replicated ->
        next = thenNext[id];
        floor = (thenFloor[id] == LATER -> replicated : thenFloor[id]);
        awaits[id] = 0;
        thenNext[id] = 0;
        thenFloor[id] = 0
    }
    // Replication is not put off for ever, so each search that overtakes it is a fault.
    :: d_step { mustSearch && inDoubt == 0 && awaits[id] == 0 && (behindAt == 0 || behindAt != length) &&
            (replicated == length || faults > 0) ->
        faults = faults - (replicated < length);
        search()
    }
    // The shortcut: in place of a search, the owner takes its latest commit for new evidence.
    :: d_step { mustSearch && knowsItIsLacking && inDoubt == 0 && awaits[id] == 0 && behindAt == 0 && next < OUTPUTS &&
            shortcuts > 0 ->
        shortcuts--;
        mustSearch = false
    }
    :: d_step { inDoubt > 0 && isLeading -> resume(0) }
    // A skip waits until no batch is on its way, and every fenced publisher's evidence is too old to send on.
    :: d_step { inDoubt > 0 && isLeading && (lateCount == 0 || !has(waitBeforeSkipping)) ->
        for (i : 0 .. id - 1) {
            searchDue[i] = searchDue[i] || has(waitBeforeSkipping)
        }
        resume(inDoubt)
    }
    // Resuming a live owner fences it.
    :: d_step { inDoubt > 0 && started == 1 && !mustFence -> mustFence = true }
    :: d_step { id > 0 && next == OUTPUTS && !finished -> finished = true }
    od
}

inline truncate() {
    for (i : replicated .. length - 1) {
        log[i] = 0
    }
    length = replicated;
    batchStarts = batchStarts & (bitOf(length) - 1);
    otherProducers = otherProducers & (bitOf(length) - 1);
    for (i : 0 .. 2) {
        searchDue[i] = searchDue[i] || (awaits[i] > length && i > 0 && has(searchBeforeFinishing));
        awaits[i] = (awaits[i] > length -> 0 : awaits[i])
    }
    succeeded = succeeded && expected > OUTPUTS
}

// The fault model: producer state is not lost while a batch is unreplicated, nor before the topic's limit on old stamps has passed.
#define mayForget (replicated == length && length > forgotten)

#define ALL (bitOf(replicated) - 1)

inline refuseEarlierBatches(refuses, evenUnsent) {
    shortcuts = shortcuts || (!searchDue[0] && commitIsEvidence);
    for (i : 0 .. started - 1) {
        searchDue[i] = searchDue[i] || (refuses && evenUnsent)
    }
    lateFirst = (refuses -> 0 : lateFirst);
    lateCount = (refuses -> 0 : lateCount);
    forgotten = length
}

// From now on the topic refuses every stamp that was taken before. So a batch on its way is as good as lost, and a publisher
// whose batches bear the time of its evidence writes nothing until it has searched, whatever its own clocks say.
inline forget() {
    refuseEarlierBatches(has(refuseOldStamps), has(stampByEvidence))
}

// A topic that is created again forgets at once, and refuses the batches that name the old one.
inline recreate() {
    refuseEarlierBatches(has(nameTheTopicsId), true);
    deleted = ALL
}

// An emptied partition also forgets at once when its broker restarts or it is reassigned. No earlier connection leads there: see leaders.pml.
inline restartEmptied() {
    refuseEarlierBatches(has(bindToConnection), true);
    deleted = ALL
}

inline read(sequence) {
    if
    // A record that comes after later ones must be part of a resend.
    :: sequence < expected -> promise(exactlyOnceInOrder, mayRepeat > 0); mayRepeat--
    :: else ->
        promise(exactlyOnceInOrder, sequence - expected <= mayLose);
        mayLose = mayLose - (sequence - expected);
        expected = sequence + 1
    fi
}

active proctype broker() {
end:
    do
    :: d_step { replicated < length ->
        do
        :: read(log[replicated]);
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
    // A purge; expiry; expiry with retention, or a purge with a reassignment; expiry with compaction of the last record.
    :: d_step { faults > 0 && deleted != ALL -> faults--; deleted = ALL }
    :: d_step { faults > 0 && mayForget -> faults--; forget() }
    :: d_step { faults > 0 && mayForget -> faults--; forget(); deleted = ALL }
    :: d_step { faults > 0 && mayForget -> faults--; forget(); deleted = deleted | bitOf(length - 1) }
    :: d_step { faults > 0 && mayForget -> faults--; recreate() }
    :: d_step { faults > 0 && mayForget -> faults--; restartEmptied() }
    // Stamps from a clock that is ahead still look young when a copy is forgotten.
    :: d_step { faults > 0 && mayForget && senderSkewed -> forgotten = length }
    :: d_step { faults > 0 && !senderSkewed && !has(stampByBrokersClock) -> faults--; senderSkewed = true }
    :: d_step { finished && !succeeded -> succeeded = true; write(NEXT_OWNERS, 1, true) }
    od
}

// A finisher starts from what the journal says is published, which may be less than the owner knows. The commit's floor is 0,
// or 1 if an unclean election had just taken the log back from there. The floor's leader epoch shows that.
inline startFinisher(noted) {
    nextOf[started] = noted;
    floorOf[started] = (cutBack && !has(checkFloorsEpoch));
    searchDue[started] = has(searchBeforeFinishing);
    // The owner can no longer make use of these.
    unansweredThrough = (has(waivedCommitIsNoEvidence) -> 0 : unansweredThrough);
    shortcuts = shortcuts && !has(waivedCommitIsNoEvidence);
    run publisher(started);
    started++
}

init {
    if
    :: !has(checkFloorsEpoch) -> cutBack = true
    :: skip
    fi;
    run publisher(0);
    do
    :: atomic { faults > 0 && started < 3 -> faults--; startFinisher(0) }
    :: atomic { faults > 0 && started < 3 -> faults--; startFinisher(nextOf[0]) }
    :: atomic { mustFence && started == 1 -> startFinisher(0) }
    :: d_step { started > 1 && !member(started - 2, dead) -> dead = dead | bitOf(started - 2) }
    :: timeout -> break
    od;
    // A deposed finisher's resend can block the leader's once more. The way out of that is a new producer id, which is not modelled.
    promise(finishes, expected == OUTPUTS + (started > 1) || (resumed && behindAtOf[started - 1] > 0))
}
