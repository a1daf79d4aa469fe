// Two ranges send to one key of a stage that looks at a broadcast table, while the job's graph is changed. A cut is the number of changes
// that a record sees, and is also when its turn is due. The leader brings both senders to one turn, stops them, and flushes the receiver.
// Each of a sender's records has a later cut than the one before.
// The limit on the senders is not logged, so a new owner has none, and it lapses unless the leader renews it. One fault stands for both.
// A savepoint that stops the job flushes nothing. It logs the limit, and fails if a sender had passed that already.
// Below level 4 the leader only flushes.

mtype = {
    flushAll,       // without it: wholeGraph
    awaitTurn,      // without it: ownRow
    highestOfAll,   // without it: finishes
    limitSenders,   // without it: noNeedlessCallOff
    checkClosing,   // without it: ownRow
    logLimit,       // without it: savesNoneHeld
    liftLimit       // without it: finishes
}

#define RECORDS 2
#define ALL (2 * RECORDS)
#define LAST_CUT 3
#define NEVER 9
#define FAULTS 1
#include "common.h"

#define RECORD 0
#define PROGRESS 1

bool wholeGraph = true, ownRow = true, noNeedlessCallOff = true, savesNoneHeld = true, finishes = true;

byte cut[ALL];
bool stopped, changed, flushing, hasMoved, gaveUp, onlyFlushes;

// A sender's checkpoint, and what only its owner knows.
byte position[2], highest[2];
byte limit[2] = NEVER, progressSent[2];
byte loggedLimit = NEVER;

chan topic = [1] of { bit, bit, byte };

// The receiver's. Its progress is only in its owner's memory.
byte keySaw = 1, held, sentByOldGraph, called;
byte progress[2];

#define at(sender, index) ((sender) * RECORDS + (index))
#define headDue(sender) (position[sender] < RECORDS -> cut[at(sender, position[sender])] : LAST_CUT + 1)
#define limitOf(sender) lesser(limit[sender], loggedLimit)
#define reached(sender) lesser(headDue(sender), limitOf(sender) + 1)
#define lowestProgress lesser(progress[0], progress[1])
#define dueIfHeld(r) (member(r, held) -> cut[r] : NEVER)
#define firstDue lesser(lesser(dueIfHeld(0), dueIfHeld(1)), lesser(dueIfHeld(2), dueIfHeld(3)))
#define heldIsDue (held != 0 && (flushing || firstDue <= lowestProgress))
#define hasPassed(turn) (firstDue > turn && (lowestProgress > turn || keySaw >= turn))

proctype source(bit me) {
end:
    do
    :: d_step { !stopped && position[me] < RECORDS && headDue(me) <= limitOf(me) && nfull(topic) ->
        topic ! RECORD, me, at(me, position[me]);
        sentByOldGraph = sentByOldGraph | (changed -> 0 : bitOf(at(me, position[me])));
        highest[me] = headDue(me);
        position[me]++
    }
    :: d_step { !stopped && progressSent[me] < reached(me) && nfull(topic) ->
        progressSent[me] = reached(me);
        topic ! PROGRESS, me, progressSent[me]
    }
    :: d_step { faults > 0 -> faults--; hasMoved = true; limit[me] = NEVER; progressSent[me] = 0 }
    od
}

inline call(r) {
    keySaw = greater(keySaw, cut[r]);
    promise(ownRow, onlyFlushes || keySaw == cut[r]);
    promise(wholeGraph, member(r, sentByOldGraph) == !changed);
    held = held & ~bitOf(r);
    called++
}

proctype receiver() {
    bit kind, sender;
    byte value;
end:
    do
    :: d_step { heldIsDue ->
        do
        :: dueIfHeld(value) == firstDue -> break
        :: else -> value++
        od;
        call(value);
        value = 0
    }
    :: d_step { !heldIsDue && nempty(topic) ->
        topic ? kind, sender, value;
        if
        :: kind == PROGRESS -> progress[sender] = greater(progress[sender], value)
        :: kind == RECORD && (cut[value] > keySaw || firstDue <= cut[value]) -> held = held | bitOf(value)
        :: else -> call(value)
        fi;
        kind = 0; sender = 0; value = 0
    }
    :: d_step { faults > 0 -> faults--; progress[0] = 0; progress[1] = 0; progressSent[0] = 0; progressSent[1] = 0 }
    od
}

inline setLimit(sender, turn) {
    limit[sender] = (has(limitSenders) -> turn : NEVER)
}

proctype leader() {
    byte turn;
    bool fails;
    if
    :: onlyFlushes = true; stopped = true; goto flush
    :: skip
    fi;
again:
    skip;
    d_step { hasMoved = false; setLimit(0, 0); turn = highest[0] };
    d_step { setLimit(1, 0); turn = (has(highestOfAll) -> greater(turn, highest[1]) : turn) };
    setLimit(0, turn);
    setLimit(1, turn);
    (hasPassed(turn) || !has(awaitTurn));
    if
    :: d_step { loggedLimit = (has(logLimit) -> turn : NEVER); fails = greater(highest[0], highest[1]) > turn; turn = 0 };
        stopped = true;
        // The job then goes on, as a restored one would.
        d_step { empty(topic) && !heldIsDue ->
            promise(savesNoneHeld, held == 0 || fails);
            stopped = false; gaveUp = true; fails = false; loggedLimit = NEVER; limit[0] = NEVER; limit[1] = NEVER
        };
        goto end
    :: stopped = true
    fi;
    if
    :: has(checkClosing) && greater(highest[0], highest[1]) > turn ->
        d_step {
            promise(noNeedlessCallOff, hasMoved || !has(highestOfAll));
            stopped = false;
            limit[0] = (has(liftLimit) -> NEVER : limit[0]);
            limit[1] = (has(liftLimit) -> NEVER : limit[1]);
            turn = 0
        };
        // Only a fault is worth another attempt here, and the operator may give up.
        if
        :: hasMoved -> goto again
        :: gaveUp = hasMoved; goto end
        fi
    :: else
    fi;
flush:
    empty(topic);
    flushing = has(flushAll);
    (held == 0 || !has(flushAll));
    d_step { changed = true; stopped = false; flushing = false; limit[0] = NEVER; limit[1] = NEVER };
end:
    skip
}

init {
    byte r, chosen;
    atomic {
        for (r : 0 .. ALL - 1) {
            select(chosen : 0 .. 1);
            cut[r] = (r % RECORDS > 0 -> lesser(cut[r - 1] + 1 + chosen, LAST_CUT) : 1 + chosen)
        }
        r = 0;
        chosen = 0;
        run source(0);
        run source(1);
        run receiver();
        run leader()
    };
    timeout -> promise(finishes, called == ALL && (changed || gaveUp))
}
