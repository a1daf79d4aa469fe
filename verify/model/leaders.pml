// One output record, and the brokers that it may be sent to. outputs.pml takes for granted that a restart or a reassignment refuses
// earlier batches, and that a floor holds. This shows why, with leader epochs, stale routes and sockets that die with their broker.

mtype = {
    bindToConnection,       // without it: exactlyOnce
    bindToFloorsLeader,     // without it: exactlyOnce
    askRouteOnNewSocket,    // without it: exactlyOnce
    commitAfterLooking,     // without it: exactlyOnce
    logALowerFloorFirst,    // without it: exactlyOnce
    trustTheFirstFloor,     // without it: exactlyOnce
    trustAcrossElections,   // without it: blocksOnlyIfUnknown
    noReturnUnderOneSocket  // without it: exactlyOnce
}

// The last of those is an assumption, and its counterexample is the limit that docs/guarantees.md states.

#define FAULTS 3
#define MAX_END 2
#define NOWHERE 255
#include "common.h"

bool exactlyOnce = true, blocksOnlyIfUnknown = true, finishes = true;

// The partition begins with one record of somebody else's. A log that has been cut back has lost acknowledged records.
byte logStart, logEnd = 1, copyAt = NOWHERE, epoch;
bit leader;
bool remembered, cutBack;

// Where the other broker's log ended when it last led.
byte formerEnd;

// Publisher 0 is the term's owner, and 1 its finisher. Sockets and requests are sets of brokers.
bit routeBroker[2];
byte routeEpoch[2], floor[2] = 1, floorEpoch[2], firstFloor[2] = 1;
byte sockets[2], socketsAtEvidence[2], requests[2];
bool mustSearch[2], unanswered[2], stopped[2];

// The floor in the journal, or a lower one in the control log.
byte loggedFloor = 1;
bool fenced;

hidden byte each;

inline closeSockets(broker) {
    for (each : 0 .. 1) {
        sockets[each] = sockets[each] & ~bitOf(broker);
        socketsAtEvidence[each] = socketsAtEvidence[each] & ~bitOf(broker);
        requests[each] = requests[each] & ~bitOf(broker)
    }
    each = 0
}

inline learnRoute() {
    routeBroker[id] = leader;
    routeEpoch[id] = epoch
}

#define isUnfenced (id == 1 || !fenced)
#define isActive (!stopped[id] && (id == 0 || fenced))
#define neverSent (id == 0 && !unanswered[id])
#define isConnected member(routeBroker[id], sockets[id])
#define isBound ((member(routeBroker[id], socketsAtEvidence[id]) || !has(bindToConnection)) \
    && (routeEpoch[id] == floorEpoch[id] || !has(bindToFloorsLeader)))
#define isBelowFloor (floor[id] < loggedFloor && has(logALowerFloorFirst))
#define mayLook (isActive && isConnected && routeEpoch[id] == epoch)
#define trusted (has(trustTheFirstFloor) -> firstFloor[id] : floor[id])

// Only its requests are left.
inline stop() {
    stopped[id] = true;
    routeBroker[id] = 0; routeEpoch[id] = 0; floor[id] = 0; floorEpoch[id] = 0; firstFloor[id] = 0;
    sockets[id] = 0; socketsAtEvidence[id] = 0; mustSearch[id] = false; unanswered[id] = false
}

inline takeEvidence() {
    if
    :: isUnfenced -> socketsAtEvidence[id] = sockets[id]
    :: else -> stop()
    fi
}

inline search() {
    mustSearch[id] = false;
    if
    :: remembered || (copyAt != NOWHERE && copyAt >= logStart) -> stop()
    :: else ->
        if
        :: logStart > trusted || logEnd < floor[id] || (logStart > 0 && floorEpoch[id] != epoch && !has(trustAcrossElections)) ->
            promise(blocksOnlyIfUnknown, cutBack || logStart > loggedFloor);
            stop()
        :: else -> floor[id] = logEnd; floorEpoch[id] = epoch; takeEvidence()
        fi
    fi
}

proctype publisher(bit id) {
end:
    do
    :: d_step { isActive && id == 0 && routeEpoch[id] != epoch -> learnRoute() }
    :: d_step { isActive && id == 0 && !isConnected ->
        sockets[id] = sockets[id] | bitOf(routeBroker[id]);
        if
        :: has(askRouteOnNewSocket) -> learnRoute()
        :: else
        fi
    }
    // Records that were never sent need only a commit, and for another leader a look at its end before that.
    :: d_step { isActive && neverSent && !fenced && socketsAtEvidence[id] != sockets[id] -> takeEvidence() }
    :: d_step { mayLook && neverSent && !isBound ->
        floor[id] = logEnd;
        firstFloor[id] = logEnd;
        floorEpoch[id] = epoch;
        if
        :: has(commitAfterLooking) || !isBound -> takeEvidence()
        :: else
        fi;
        skip
    }
    :: d_step { mayLook && id == 0 && !neverSent && (mustSearch[id] || !isBound) -> search() }
    // To save states, the finisher finds its way in one step.
    :: d_step { isActive && id == 1 && (mustSearch[id] || !isBound) -> learnRoute(); sockets[id] = bitOf(leader); search() }
    // The doubt that the leader settles by itself. It moves only the floor, and only for a record that was never sent.
    :: d_step { isActive && !mustSearch[id] && isBound && isBelowFloor ->
        promise(exactlyOnce, cutBack && (neverSent || copyAt == NOWHERE));
        if
        :: !fenced -> loggedFloor = floor[id]; floor[1] = floor[id]; firstFloor[1] = floor[id]; floorEpoch[1] = floorEpoch[id]
        :: else
        fi;
        fenced = true;
        stop()
    }
    // No request is answered. One that was is the same as a search that finds it.
    :: d_step { isActive && !mustSearch[id] && isConnected && isBound && !isBelowFloor && !member(routeBroker[id], requests[id]) ->
        requests[id] = requests[id] | bitOf(routeBroker[id]);
        unanswered[id] = true;
        mustSearch[id] = true
    }
    od
}

inline deliver(from, broker) {
    requests[from] = requests[from] & ~bitOf(broker);
    if
    :: broker == leader && !remembered ->
        promise(exactlyOnce, copyAt == NOWHERE);
        copyAt = logEnd;
        logEnd++;
        remembered = true
    :: else
    fi
}

inline elect() {
    leader = 1 - leader;
    formerEnd = logEnd;
    epoch++
}

// A broker that has followed a log through such a change, and then leads again, has new sockets.
inline changeUnderFollower() {
    if
    :: has(noReturnUnderOneSocket) -> closeSockets(1 - leader)
    :: else
    fi
}

inline rebuild() {
    remembered = remembered && copyAt >= logStart;
    changeUnderFollower()
}

// A copy that Kafka has lost may be written again.
inline cutTo(offset) {
    cutBack = true;
    logEnd = offset;
    logStart = lesser(logStart, logEnd);
    remembered = remembered && copyAt < logEnd;
    copyAt = (copyAt < logEnd -> copyAt : NOWHERE);
    formerEnd = lesser(formerEnd, logEnd);
    changeUnderFollower()
}

proctype kafka() {
    byte kept;
end:
    do
    :: d_step { member(0, requests[0]) -> deliver(0, 0) }
    :: d_step { member(1, requests[0]) -> deliver(0, 1) }
    :: d_step { member(0, requests[1]) -> deliver(1, 0) }
    :: d_step { member(1, requests[1]) -> deliver(1, 1) }
    :: d_step { logEnd < MAX_END -> logEnd++ }
    :: d_step { faults > 0 && logStart < logEnd -> logStart = logEnd }
    // A clean election; a reassignment to a broker that has never led; a restart, which before Kafka 4.1 can keep its epoch; one that
    // loses a record.
    :: d_step { faults > 0 -> faults--; elect() }
    :: d_step { faults > 0 && epoch == 0 -> faults--; elect(); rebuild() }
    :: d_step { faults > 0 -> faults--; closeSockets(leader); rebuild() }
    :: d_step { faults > 0 && logEnd > 0 -> faults--; epoch++; closeSockets(leader); cutTo(logEnd - 1) }
    // An unclean election of a broker that has fetched nothing since it last led, and still has its sockets.
    :: d_step { faults > 0 && formerEnd < logEnd -> faults--; kept = formerEnd; elect(); cutTo(kept); kept = 0 }
    :: d_step { faults > 0 && !fenced -> fenced = true }
    od
}

init {
    atomic {
        sockets[0] = 3;
        socketsAtEvidence[0] = 3;
        mustSearch[1] = true;
        run kafka();
        run publisher(0);
        run publisher(1)
    }
    timeout;
    promise(finishes, stopped[fenced])
}
