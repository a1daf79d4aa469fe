// A change of the graph drops a join, and replaces the stage that reads its stream. Senders go on all the while.
// The join holds each event until the table's stage has come as far. `graphs` shows that a stop is known, so here it is one step.

mtype = {
    streamIsRead,      // without it: noneLost
    awaitHeld,         // without it: noneLost
    streamStopsFirst,  // without it: finishes
    releaseOnlyByMark, // without it: rightRow
    closingOffset,     // without it: noneTwice
    resumeThere        // without it: noneLost
}

#define FAULTS 2
#include "common.h"

bool noneLost = true, noneTwice = true, rightRow = true, finishes = true;

#define RECORDS 4
#define RUNNING 0
#define STREAM_STOPPED 1
#define ALL_STOPPED 2
#define CHANGED 3

// Records are numbered as they are sent, across both topics. Each is an event, or else a change of the table.
byte sent, events;

// How far each source stage has read, and how much of that has reached the join. A consumer group trails the stream's stage.
byte streamRead, tableRead, streamArrived, tableMark, groupOffset;

byte step, published, successorRead;

#define before(n) (bitOf(n) - 1)
#define held (events & before(streamArrived) & ~published)
#define tableWorks (step == RUNNING || (step == STREAM_STOPPED && has(streamStopsFirst)))
#define mayJoin(n) (member(n, held) && (tableMark >= n || (step > RUNNING && !has(releaseOnlyByMark))))

inline publish(n) {
    promise(noneTwice, !member(n, published));
    published = published | bitOf(n)
}

active proctype senders() {
end:
    do
    :: d_step { sent < RECORDS -> events = events | bitOf(sent); sent++ }
    :: d_step { sent < RECORDS -> sent++ }
    od
}

active proctype oldStages() {
end:
    do
    :: d_step { step == RUNNING && streamRead < sent -> streamRead++ }
    :: d_step { step < CHANGED && groupOffset < streamRead -> groupOffset = streamRead }
    :: d_step { tableWorks && tableRead < sent -> tableRead++ }
    :: d_step { step < ALL_STOPPED && streamArrived < streamRead -> streamArrived++ }
    :: d_step { step < ALL_STOPPED && tableMark < tableRead -> tableMark++ }
    // The join fails over, and its new owner has no marks.
    :: d_step { step < ALL_STOPPED && faults > 0 -> faults--; tableMark = 0 }
    od
}

proctype join(byte n) {
end:
    d_step { step < ALL_STOPPED && mayJoin(n) ->
        promise(rightRow, subset(before(n) & ~events, before(tableMark)));
        publish(n)
    }
}

active proctype leader() {
end:
    do
    :: d_step { step == RUNNING -> step = STREAM_STOPPED }
    :: d_step { step == STREAM_STOPPED && (!has(streamIsRead) || streamArrived == streamRead) && (!has(awaitHeld) || held == 0) ->
        step = ALL_STOPPED
    }
    :: d_step { step == ALL_STOPPED ->
        step = CHANGED;
        successorRead = (has(resumeThere) -> (has(closingOffset) -> streamRead : groupOffset) : sent)
    }
    // The drain is called off.
    :: d_step { step > RUNNING && step < CHANGED && faults > 0 -> faults--; step = RUNNING }
    od
}

active proctype successor() {
end:
    do
    :: d_step { step == CHANGED && successorRead < sent ->
        if
        :: member(successorRead, events) -> publish(successorRead)
        :: else
        fi;
        successorRead++
    }
    od
}

init {
    atomic { run join(0); run join(1); run join(2); run join(3) };
    timeout -> d_step {
        promise(finishes, step == CHANGED);
        promise(noneLost, step != CHANGED || published == events)
    }
}
