// One key of a join whose two sides are read by ranges of their own, and meet in one topic. Any of the three may fall behind
// or fail over, and a deposed leader may answer for a source. Clocks are sound, so one counter stands for all of them.

mtype = {
    awaitTable,        // without it: seesEarlierRows
    confirmEnd,        // without it: seesEarlierRows
    timeOfQuestion,    // without it: seesEarlierRows
    reachEnd,          // without it: seesEarlierRows
    strictlyLater,     // without it: seesEarlierRows
    keepUntilStream,   // without it: seesNoLaterRows
    keepForHeld,       // without it: seesNoLaterRows
    behindHeld,        // without it: inOrder
    askAgain           // without it: finishes
}

#define RECORDS 2
#define LAST_TICK 2
#define FAULTS 1
#include "common.h"

#define STREAM 0
#define TABLE 1

bool seesEarlierRows = true, seesNoLaterRows = true, inOrder = true, finishes = true;

byte now = 1;

// Each side's input, and the range that reads it. A range's records and marks are published in order and exactly once.
byte sent[2], position[2], askedAt[2], answer[2], marked[2] = 1;
byte rowStamp[RECORDS], eventStamp[RECORDS], rowsBefore[RECORDS];

// The join's topic: the side, whether it is a mark, and the mark's time or that at which the record was read.
chan topic = [1] of { bit, bool, byte };

// In the join's state. Version v of the row is kept while v >= oldestKept.
byte row, oldestKept, replacedAt[RECORDS];
byte arrived, joined, due[RECORDS], streamThen[RECORDS];

// Only in its owner's memory.
byte progress[2];

#define allSent (sent[STREAM] == RECORDS && sent[TABLE] == RECORDS)

active proctype world() {
end:
    do
    :: d_step { now < LAST_TICK || (now == LAST_TICK && allSent) -> now++ }
    :: d_step { sent[TABLE] < RECORDS -> rowStamp[sent[TABLE]] = now; sent[TABLE]++ }
    :: d_step { sent[STREAM] < RECORDS ->
        eventStamp[sent[STREAM]] = now;
        rowsBefore[sent[STREAM]] = sent[TABLE];
        sent[STREAM]++
    }
    od
}

// The worst cases are that a record is read as soon as it is sent, and that an answer has only what came before its question.
#define readAtOf(index) (side == TABLE -> rowStamp[index] : eventStamp[index])

proctype source(bit side) {
end:
    do
    :: d_step { position[side] < sent[side] && nfull(topic) -> topic ! side, false, readAtOf(position[side]); position[side]++ }
    :: d_step { askedAt[side] == 0 && marked[side] < now -> askedAt[side] = now; answer[side] = sent[side] }
    :: d_step { answer[side] > position[side] && !has(confirmEnd) && faults > 0 -> faults--; answer[side] = position[side] }
    :: d_step { askedAt[side] > 0 && (position[side] >= answer[side] || !has(reachEnd)) && nfull(topic) ->
        marked[side] = (has(timeOfQuestion) -> askedAt[side] : now);
        topic ! side, true, marked[side];
        askedAt[side] = 0;
        answer[side] = 0
    }
    od
}

#define isComplete(readAt) \
    (!has(awaitTable) || progress[TABLE] > readAt || (progress[TABLE] == readAt && !has(strictlyLater)))
#define sentAfter (joined < arrived && has(keepForHeld) -> streamThen[joined] : progress[STREAM])

inline joinEvent(number) {
    seen = row;
    do
    :: seen > oldestKept && rowStamp[seen - 1] > eventStamp[number] && replacedAt[seen - 1] >= streamThen[number] -> seen--
    :: else -> break
    od;
    promise(inOrder, number == joined);
    promise(seesEarlierRows, seen >= rowsBefore[number]);
    promise(seesNoLaterRows, seen == 0 || rowStamp[seen - 1] <= eventStamp[number]);
    joined++;
    seen = 0;
    due[number] = 0;
    streamThen[number] = 0;
    eventStamp[number] = 0;
    rowsBefore[number] = 0
}

active proctype join() {
    bit side;
    bool isMark;
    byte time, seen;
end:
    do
    :: d_step { topic ? side, isMark, time ->
        if
        :: isMark -> progress[side] = greater(progress[side], time)
        :: !isMark && side == TABLE -> replacedAt[row] = time; row++
        :: !isMark && side == STREAM ->
            due[arrived] = time;
            streamThen[arrived] = progress[STREAM];
            if
            :: (joined == arrived || !has(behindHeld)) && isComplete(time) -> joinEvent(arrived)
            :: else
            fi;
            arrived++
        fi;
        side = 0;
        isMark = false;
        time = 0
    }
    :: d_step { joined < arrived && isComplete(due[joined]) -> time = joined; joinEvent(time); time = 0 }
    :: d_step { oldestKept < row && (replacedAt[oldestKept] < sentAfter || !has(keepUntilStream)) -> oldestKept++ }
    // A new owner has the state and none of the marks, so it asks for more.
    :: d_step { faults > 0 ->
        faults--;
        progress[STREAM] = 0;
        progress[TABLE] = 0;
        marked[STREAM] = (has(askAgain) -> 1 : marked[STREAM]);
        marked[TABLE] = (has(askAgain) -> 1 : marked[TABLE])
    }
    od
}

init {
    atomic { run source(STREAM); run source(TABLE) };
    timeout -> promise(finishes, joined == RECORDS && oldestKept == RECORDS)
}
