// A job of two stages ends at a time. The first reads one event, raises its watermark at the end of its input, and sends both on.
// The second has a window that the event opens and the mark closes. Either may fail over, and the leader may be replaced.

mtype = {
    awaitsPublication,  // without it: publishedAll
    confirmsEndLast,    // without it: publishedAll
    awaitsWatermark,    // without it: publishedAll
    repeatsMarks,       // without it: finishes
    raisesAtEnd         // without it: finishes
}

#define FAULTS 2
#include "common.h"

bool publishedAll = true, finishes = true;

// The first stage.
bool hasRead, isRaised, recordIsOut, markIsDue;

// The topic between them has the record, and then marks.
byte marks;

// The second stage, which also echoes the record to an output. It keeps its place and its window, but a new owner has forgotten a mark that it has not acted on.
bool hasTaken, knowsMark, hasFired, echoIsOut, resultIsOut;
byte marksRead;

// The leader.
bool firstIsDone, knowsEnd, endHasRecord, hasEnded;

// With no time to end at, the second stage's watermark says nothing of what is on its way.
bool hasTime;

proctype job() {
end:
    do
    :: d_step { !hasEnded && !hasRead -> hasRead = true }
    :: d_step { !hasEnded && hasRead && hasTime && !isRaised && has(raisesAtEnd) -> isRaised = true; markIsDue = true }
    :: d_step { !hasEnded && hasRead && !recordIsOut -> recordIsOut = true }
    :: d_step { !hasEnded && recordIsOut && markIsDue -> markIsDue = false; marks++ }
    :: d_step { !hasEnded && recordIsOut && !hasTaken -> hasTaken = true }
    :: d_step { !hasEnded && hasTaken && marksRead < marks -> marksRead++; knowsMark = true }
    :: d_step { !hasEnded && knowsMark && !hasFired -> hasFired = true }
    :: d_step { !hasEnded && hasTaken && !echoIsOut -> echoIsOut = true }
    :: d_step { !hasEnded && hasFired && !resultIsOut -> resultIsOut = true }
    :: d_step { !hasEnded && faults > 0 -> faults--; knowsMark = false; markIsDue = markIsDue || (isRaised && has(repeatsMarks)) }
    od
}

#define secondHasPublished (echoIsOut == hasTaken && resultIsOut == hasFired)

proctype leader() {
end:
    do
    :: d_step { !firstIsDone && hasRead && isRaised == hasTime && (recordIsOut || !has(awaitsPublication)) -> firstIsDone = true }
    :: d_step { !knowsEnd && (firstIsDone || !has(confirmsEndLast)) -> knowsEnd = true; endHasRecord = recordIsOut }
    :: d_step { !hasEnded && firstIsDone && knowsEnd && (hasTaken || !endHasRecord) &&
            (hasFired || !hasTime || !has(awaitsWatermark)) && (secondHasPublished || !has(awaitsPublication)) ->
        hasEnded = true;
        promise(publishedAll, echoIsOut && resultIsOut == hasTime)
    }
    :: d_step { !hasEnded && faults > 0 -> faults--; firstIsDone = false; knowsEnd = false }
    od
}

init {
    atomic { select (hasTime : 0 .. 1); run job(); run leader() };
    timeout -> promise(finishes, hasEnded)
}
