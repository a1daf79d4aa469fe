// The collector against one journal partition, which a second term takes over while the first one's span is in use.

mtype = {
    ignoreOlderReports,   // without it: spansStay
    keepOldestSpan,       // without it: spansStay
    keepEarlierTerms,     // without it: spansStay
    keepRecoveryPoint,    // without it: recoveryPointStays
    durableBeforeTrim,    // without it: recoveryPointStays
    offsetFixedInAdvance  // without it: recoveryPointStays
}

#define COMMITS 5
#define FAULTS 3
#define NONE 255
#include "common.h"

bool spansStay = true, recoveryPointStays = true, finishes = true;

byte start, length;

// The open term's range: where its span starts, now and in the restatement at each offset.
bool open = true, reused;
byte span = NONE, spanAt[COMMITS + 1] = NONE, termStart;

// Where the ended term's span starts, until its successor has folded it into a run.
byte inherited = NONE;

// The recovery point in the leader's memory and in the control log, and the restatement that it holds a report of.
byte recovery, loggedRecovery, report = NONE;

// A trim that is on its way.
byte trimTo;
bool trimToTheEnd;

inline check() {
    promise(spansStay, start <= span && start <= inherited);
    promise(recoveryPointStays, !open || start <= loggedRecovery)
}

inline commit() {
    spanAt[length] = span;
    length++
}

active proctype worker() {
end:
    do
    :: d_step { open && length < COMMITS -> span = lesser(span, length); commit() }
    :: d_step { open && length < COMMITS -> span = NONE; commit() }
    :: d_step { inherited != NONE -> inherited = NONE }
    od
}

#define oldestSpan \
    lesser((open && has(keepOldestSpan) -> spanAt[report] : NONE), (has(keepEarlierTerms) -> inherited : NONE))
#define recoveryPoint (!open -> length : (has(keepRecoveryPoint) -> recovery : length))
#define limit lesser(oldestSpan, recoveryPoint)
#define mayTrim ((!open || report != NONE) && limit > greater(start, trimTo) \
    && (loggedRecovery == recovery || !has(durableBeforeTrim)))

active proctype controller() {
    byte offset;
end:
    do
    :: d_step { open && length > termStart && report != length - 1 -> report = length - 1 }
    // Any earlier report of the term arrives late.
    :: atomic { open && faults > 0 && length > termStart ->
        faults--;
        select (offset : termStart .. length - 1);
        report = (offset >= recovery || !has(ignoreOlderReports) -> offset : report);
        offset = 0
    }
    :: d_step { report != NONE && report > recovery -> recovery = report }
    :: d_step { loggedRecovery < recovery -> loggedRecovery = recovery }
    :: d_step { mayTrim ->
        trimTo = limit;
        trimToTheEnd = !open && limit == length && !has(offsetFixedInAdvance)
    }
    // A new leader has the control log and no reports.
    :: d_step { faults > 0 -> faults--; recovery = loggedRecovery; report = NONE }
    :: d_step { faults > 0 && open && !reused ->
        faults--;
        open = false;
        inherited = span;
        span = NONE;
        report = NONE;
        length++
    }
    :: d_step { !open -> open = true; reused = true; termStart = length; recovery = length; loggedRecovery = length }
    od
}

active proctype broker() {
end:
    do
    :: d_step { trimTo > start -> start = (trimToTheEnd -> length : trimTo); trimTo = 0; trimToTheEnd = false; check() }
    od
}

init {
    timeout -> promise(finishes, length == termStart || start == lesser(span, length - 1))
}
