// One key of a stage behind a keyBy, which looks at a broadcast table and has one timer in event time. Two ranges send to it, and any
// of the three may fall behind or move. A savepoint is a move of all three at a moment when the topic between them is empty.
// A cut is the number of changes that a record sees. Each sender's watermark passes the timer with one of its records.
// The last sender's records may be for other ranges, so that only its marks come here.
// Feature level 4 gives up stepsKeepGapsEnd, so that sound clocks get the rows of a calm run.

mtype = {
    awaitProgress,      // without it: ownRow
    orderByTurn,        // without it: ownRow
    sendSteps,          // without it: timersRow
    storeSteps,         // without it: timersRow
    storeUnsentSteps,   // without it: timersRow
    stepsKeepGapsEnd,   // without it: timerMissesNothing
    oneRecordForBoth,   // without it: timersRow
    capByProgress,      // without it: ownRow
    capByHeld,          // without it: notLate
    behindHeld,         // without it: inOrder
    dueNeverFalls,      // without it: inOrder
    onlyLaterCutsWait,  // without it: quietIsFree
    askAgain            // without it: finishes
}

#define RECORDS 2
#define ALL (2 * RECORDS)
#define LAST_CUT 3
#define NEVER 9
#define FAULTS 1
#include "common.h"

#define RECORD 0
#define STEP 1
#define MARK 2
#define PROGRESS 3
#define BOTH 4

bool ownRow = true, timersRow = true, timerMissesNothing = true, notLate = true, inOrder = true, quietIsFree = true, finishes = true;

// The logs. The table changes once in each unit of time, so a record's cut is also when it arrived. The first sender may have a gap, where a
// cut comes from a stamp and may be lower than that of the record before it. Such a record may have arrived as late as the last cut.
byte cut[ALL], due[ALL], closer[2];
bool hasGap, isQuiet, goesElsewhere;

// A sender's checkpoint, and what only its owner knows.
byte position[2], unsentStep[2];
bool markSent[2];
byte progressSent[2];

chan topic = [1] of { byte, bit, byte };

// The receiver's checkpoint. Its step is the turn that a watermark past the timer needs, or 0.
byte rangeCut = 1, keySaw, step, called[2];
byte held, heldInOrder[ALL], arrivals;
bool fired, passed, stepIsInGap;

// Only in its owner's memory.
bool mark[2];
byte progress[2];

#define at(sender, index) ((sender) * RECORDS + (index))
#define lowestProgress lesser(progress[0], progress[1])
#define dueIfHeld(r) (member(r, held) -> due[r] : NEVER)
#define firstDue lesser(lesser(dueIfHeld(0), dueIfHeld(1)), lesser(dueIfHeld(2), dueIfHeld(3)))
#define watermarkPasses (passed && (firstDue > step || !has(capByHeld)))
#define timerIsDue (!fired && watermarkPasses)
#define heldIsDue (held != 0 && (firstDue < lowestProgress || !has(awaitProgress)))
#define hasPassed(sender) (position[sender] > closer[sender])
#define reached(sender) (position[sender] < RECORDS -> due[at(sender, position[sender])] : LAST_CUT + 1)

inline moveSender(sender) {
    unsentStep[sender] = (has(storeUnsentSteps) -> unsentStep[sender] : 0);
    markSent[sender] = false;
    progressSent[sender] = 0
}

proctype source(bit me) {
end:
    do
    :: d_step { position[me] < RECORDS && nfull(topic) ->
        if
        :: me == 1 && goesElsewhere -> called[me]++
        :: else -> topic ! RECORD, me, at(me, position[me])
        fi;
        unsentStep[me] = (position[me] == closer[me] && has(sendSteps) -> due[at(me, position[me])] : unsentStep[me]);
        position[me]++
    }
    :: d_step { unsentStep[me] > 0 && nfull(topic) -> topic ! STEP, me, unsentStep[me]; unsentStep[me] = 0 }
    :: d_step { hasPassed(me) && !markSent[me] && unsentStep[me] == 0 && nfull(topic) -> topic ! MARK, me, 0; markSent[me] = true }
    :: d_step { progressSent[me] < reached(me) && (markSent[me] || !hasPassed(me)) && nfull(topic) ->
        progressSent[me] = reached(me);
        topic ! (markSent[me] && has(oneRecordForBoth) -> BOTH : PROGRESS), me, progressSent[me]
    }
    :: d_step { faults > 0 -> faults--; moveSender(me) }
    od
}

inline call(r) {
    keySaw = greater(keySaw, cut[r]);
    rangeCut = greater(rangeCut, cut[r]);
    promise(inOrder, r % RECORDS == called[r / RECORDS]);
    promise(notLate, r % RECORDS > closer[r / RECORDS] || !fired);
    promise(ownRow, hasGap || keySaw == cut[r]);
    called[r / RECORDS]++;
    held = held & ~bitOf(r)
}

inline moveReceiver() {
    passed = watermarkPasses;
    step = (has(storeSteps) -> step : 0);
    stepIsInGap = stepIsInGap && has(storeSteps);
    mark[0] = false;
    mark[1] = false;
    progress[0] = 0;
    progress[1] = 0;
    if
    :: has(askAgain) -> progressSent[0] = 0; progressSent[1] = 0
    :: else
    fi;
    markSent[0] = false;
    markSent[1] = false
}

proctype receiver() {
    byte kind, value, r;
    bit sender;
end:
    do
    :: d_step { timerIsDue ->
        fired = true;
        rangeCut = greater(rangeCut, step);
        keySaw = (stepIsInGap && has(stepsKeepGapsEnd) -> LAST_CUT : greater(keySaw, rangeCut));
        promise(timersRow, hasGap || keySaw == greater(cut[at(0, closer[0])], cut[at(1, closer[1])]));
        promise(timerMissesNothing, !hasGap || keySaw == LAST_CUT)
    }
    :: d_step { !timerIsDue && heldIsDue ->
        value = NEVER;
        for (kind : 0 .. ALL - 1) {
            if
            :: member(kind, held) && (due[kind] == firstDue || !has(orderByTurn)) && heldInOrder[kind] < value ->
                r = kind;
                value = heldInOrder[kind]
            :: else
            fi
        }
        call(r);
        heldInOrder[r] = 0;
        arrivals = (held == 0 -> 0 : arrivals);
        kind = 0; value = 0; r = 0
    }
    :: d_step { !timerIsDue && !heldIsDue && nempty(topic) ->
        topic ? kind, sender, value;
        if
        :: kind == STEP -> step = greater(step, value); stepIsInGap = stepIsInGap || (hasGap && sender == 0)
        :: kind == MARK -> mark[sender] = true
        :: kind == PROGRESS -> progress[sender] = greater(progress[sender], value)
        :: kind == BOTH -> mark[sender] = true; progress[sender] = greater(progress[sender], value)
        :: kind == RECORD ->
            if
            :: cut[value] > rangeCut || (firstDue <= due[value] && has(behindHeld)) || !has(onlyLaterCutsWait) ->
                promise(quietIsFree, !isQuiet);
                held = held | bitOf(value);
                heldInOrder[value] = arrivals;
                arrivals++
            :: else ->
                call(value)
            fi
        fi;
        passed = passed || (mark[0] && mark[1] && (step < lowestProgress || !has(capByProgress)));
        kind = 0; sender = 0; value = 0
    }
    :: d_step { faults > 0 -> faults--; moveReceiver() }
    :: d_step { faults > 0 && empty(topic) -> faults--; moveSender(0); moveSender(1); moveReceiver() }
    od
}

init {
    byte r, chosen;
    atomic {
        for (r : 0 .. ALL - 1) {
            select(chosen : 1 .. LAST_CUT);
            cut[r] = (r == ALL - 1 -> greater(chosen, cut[r - 1]) : chosen);
            hasGap = hasGap || (r % RECORDS > 0 && cut[r] < cut[r - 1]);
            due[r] = (r % RECORDS > 0 && has(dueNeverFalls) -> greater(due[r - 1], cut[r]) : cut[r])
        }
        for (r : 0 .. 1) {
            select(chosen : 0 .. RECORDS - 1);
            closer[r] = chosen
        }
        select(chosen : 0 .. 1);
        goesElsewhere = chosen;
        isQuiet = cut[0] == 1 && cut[1] == 1 && cut[2] == 1 && cut[3] == 1;
        r = 0;
        chosen = 0;
        run source(0);
        run source(1);
        run receiver()
    };
    timeout -> promise(finishes, called[0] == RECORDS && called[1] == RECORDS && fired)
}
