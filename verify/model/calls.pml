// One range's window of calls. Events and processing-time timers start in any order, wait, ask a service, and retire.

mtype = {
    rerunStaleCalls,         // without it: rightState
    retireInLogOrder,        // without it: logOrder
    askAfterEarlierEvents,   // without it: neverInVain
    askAfterDueTimers,       // without it: neverInVain
    timersAskOnlyWhenDue,    // without it: neverInVain
    eventsKeepTheirTime,     // without it: neverInVain
    discardCancelledTimers,  // without it: finishes
    releaseDropsRequests     // without it: onlyOwnerAsks
}

#define KEYS 2
#define EVENTS 3
#define LAST_TIME 2
#define FAULTS 1
#include "common.h"

bool rightState = true, logOrder = true, neverInVain = true, onlyOwnerAsks = true, finishes = true;

// The calls are the events in log order, and then each key's one timer.
#define CALLS (EVENTS + KEYS)
#define timerOf(k) (EVENTS + (k))
#define isEvent(c) ((c) < EVENTS)

// FOUND is pending but not started. A call in READ is parked, or about to ask or to end.
#define UNSEEN 0
#define FOUND 1
#define READ 2
#define QUEUED 3
#define ASKED 4
#define DONE 5
#define RETIRED 6

byte phase[CALLS], keyOf[CALLS];

// A key's state is the number of its calls that have retired. A call remembers the one that it read.
byte state[KEYS], saw[CALLS];
bool asked[CALLS];

// A timer's time, or 0 if it is not set. An event's time is the one at which it was found.
byte timeOf[CALLS], now;
byte head, found;

// Whether a request of an earlier epoch still waits for a place.
bool orphan;

#define eventIsPending (head < found)
#define limit (eventIsPending && has(eventsKeepTheirTime) -> timeOf[head] : now)
#define dueBy(c, time) (timeOf[c] > 0 && timeOf[c] <= (time))
#define isDue(c) dueBy(c, limit)
#define isStale(c) (phase[c] >= READ && saw[c] != state[keyOf[c]])

// Of two due timers, the one of the lower key goes first.
#define timerIsNext(c) (isDue(c) && (c == timerOf(0) || !isDue(timerOf(0))))
#define eventIsNext(c) ((c == head || !has(retireInLogOrder)) && !isDue(timerOf(0)) && !isDue(timerOf(1)))
#define hasTurn(c) (isEvent(c) -> eventIsNext(c) : timerIsNext(c))

#define precedes(e, c) (head <= e && e < c && keyOf[e] == keyOf[c])
#define firstOfItsKey(c) (!has(askAfterEarlierEvents) || !(precedes(0, c) || precedes(1, c)))
#define noTimerFirst(c) (!has(askAfterDueTimers) || !dueBy(timerOf(keyOf[c]), timeOf[c]))
#define timerMayAsk(c) (isDue(c) || !has(timersAskOnlyWhenDue))
#define mayAsk(c) (isEvent(c) -> firstOfItsKey(c) && noTimerFirst(c) : timerMayAsk(c))

inline forget(c, newPhase) {
    phase[c] = newPhase;
    saw[c] = 0;
    asked[c] = false
}

inline retire(c) {
    promise(rightState, saw[c] == state[keyOf[c]]);
    state[keyOf[c]]++;
    timeOf[c] = 0;
    if
    :: isEvent(c) -> promise(logOrder, c == head); head++; forget(c, RETIRED)
    :: else -> forget(c, UNSEEN)
    fi
}

#define mayRetire(c) (phase[c] == DONE && hasTurn(c) && !(isStale(c) && has(rerunStaleCalls)))
#define ownTimer timerOf(keyOf[c])

// A cancelled timer that stayed pending would hold its place in the window for good.
inline cancel(t) {
    promise(neverInVain, !asked[t]);
    timeOf[t] = 0;
    if
    :: has(discardCancelledTimers) -> forget(t, UNSEEN)
    :: else
    fi
}

proctype call(byte c) {
end:
    do
    :: d_step { isEvent(c) && c == found -> found++; timeOf[c] = now; phase[c] = FOUND }
    :: d_step { !isEvent(c) && phase[c] == UNSEEN && timeOf[c] > 0 -> phase[c] = FOUND }
    :: d_step { phase[c] == FOUND -> saw[c] = state[keyOf[c]]; phase[c] = READ }
    :: d_step { phase[c] == READ -> phase[c] = DONE }
    :: d_step { phase[c] == READ && !isStale(c) && mayAsk(c) -> phase[c] = QUEUED }
    :: d_step { phase[c] == QUEUED -> phase[c] = ASKED; asked[c] = true }
    :: d_step { phase[c] == ASKED -> phase[c] = DONE }
    :: d_step { phase[c] != RETIRED && isStale(c) && has(rerunStaleCalls) ->
        promise(neverInVain, !asked[c]);
        forget(c, FOUND)
    }
    :: d_step { mayRetire(c) -> retire(c) }
    :: d_step { mayRetire(c) && isEvent(c) && timeOf[ownTimer] == 0 -> retire(c); timeOf[ownTimer] = 1 }
    :: d_step { mayRetire(c) && isEvent(c) && timeOf[ownTimer] == 0 -> retire(c); timeOf[ownTimer] = 2 }
    :: d_step { mayRetire(c) && isEvent(c) && timeOf[ownTimer] > 0 -> retire(c); cancel(ownTimer) }
    od
}

// The next owner starts from what has retired.
inline release() {
    for (i : 0 .. CALLS - 1) {
        orphan = orphan || (phase[i] == QUEUED && !has(releaseDropsRequests));
        if
        :: phase[i] != RETIRED -> forget(i, UNSEEN); timeOf[i] = (isEvent(i) -> 0 : timeOf[i])
        :: else
        fi
    }
    i = 0;
    found = head
}

proctype world() {
    byte i;
end:
    do
    :: d_step { now < LAST_TIME -> now++ }
    :: d_step { faults > 0 -> faults--; release(); skip }
    :: d_step { orphan -> orphan = false; promise(onlyOwnerAsks, false) }
    od
}

init {
    byte i;
    atomic {
        if
        :: keyOf[1] = 0
        :: keyOf[1] = 1
        fi;
        if
        :: keyOf[2] = 0
        :: keyOf[2] = 1
        fi;
        keyOf[timerOf(1)] = 1;
        for (i : 0 .. CALLS - 1) {
            run call(i)
        }
        run world()
    }
    timeout -> promise(finishes, head == EVENTS && phase[timerOf(0)] == UNSEEN && phase[timerOf(1)] == UNSEEN)
}
