// A record that Kafka takes only in parts. They fly together, land in any order, and are resent or land late. A fence may
// come between them. The log is trimmed to where a record begins, and a reader starts there knowing nothing, as a standby does.

mtype = {
    awaitEveryPart,    // without it: countedRecordsSurvive
    checkToLastPart,   // without it: countedRecordsSurvive
    countAtLastPart,   // without it: readersAgree
    partsByIndex,      // without it: recordsAreWhole
    ignoreOlderParts,  // without it: countedRecordsSurvive
    seekFirstPart,     // without it: countedRecordsSurvive
    awaitTheHead       // without it: countedRecordsSurvive
}

#define RECORDS 3
#define FAULTS 3
#define BOTH 3
#define LENGTH (2 * RECORDS + FAULTS + 1)
#include "common.h"

bool countedRecordsSurvive = true, readersAgree = true, recordsAreWhole = true, finishes = true;

// Number 0 is a fence. The first record is small, so its one part is all of it.
typedef Part { byte number; bit index }
Part log[LENGTH];
byte start, length;
#define partsOf(n) ((n) == 1 -> 1 : BOTH)

// A copy of a part that timed out and may still land.
byte lateNumber;
bit lateIndex;

// The writer. Every record restates.
byte counted, expected, acknowledged, lowest, highest, seek;
bool stopped, fenced;

// The last record that counts, by the first reader's word.
byte verdict = 255;

hidden byte i, current, got, arrivals, currentAt, taken, fenceAt;
hidden byte headless;

inline append(newNumber, newIndex) {
    log[length].number = newNumber;
    log[length].index = newIndex;
    length++
}

#define lacks(index) (!stopped && counted < RECORDS && member(index, partsOf(counted + 1) & ~acknowledged))

inline land(index) {
    lowest = (acknowledged == 0 -> length : lowest);
    highest = length;
    acknowledged = acknowledged | bitOf(index);
    append(counted + 1, index)
}

inline send(index) {
    if
    :: d_step { lacks(index) -> land(index) }
    :: d_step { lacks(index) && faults > 0 -> faults--; append(counted + 1, index) }
    :: d_step { lacks(index) && faults > 0 && lateNumber == 0 -> faults--; lateNumber = counted + 1; lateIndex = index }
    fi
}

active proctype writer() {
end:
    do
    :: send(0)
    :: send(1)
    :: d_step { acknowledged == partsOf(counted + 1) || (acknowledged != 0 && !has(awaitEveryPart)) ->
        for (i : expected .. (has(checkToLastPart) -> highest : lowest)) {
            stopped = stopped || log[i].number == 0
        }
        if
        :: !stopped ->
            counted++;
            expected = highest + 1;
            seek = (has(seekFirstPart) -> lowest : highest);
            promise(countedRecordsSurvive, counted <= verdict)
        :: else
        fi;
        acknowledged = 0;
        lowest = 0;
        highest = 0
    }
    :: d_step { start < seek -> start = seek }
    od
}

active proctype broker() {
end:
    do
    :: d_step { lateNumber != 0 -> append(lateNumber, lateIndex); lateNumber = 0; lateIndex = 0 }
    od
}

// A trimmed log must begin with a whole record, whose number the reader then counts on from.
inline take(number, firstAt) {
    if
    :: headless && (firstAt == start || !has(awaitTheHead)) -> headless = false; taken = number
    :: !headless && number == taken + 1 -> taken++
    :: !headless && number > taken + 1 -> promise(countedRecordsSurvive, false)
    :: else
    fi
}

inline scan() {
    current = 0;
    got = 0;
    arrivals = 0;
    taken = 0;
    headless = start > 0;
    fenceAt = LENGTH;
    for (i : start .. length - 1) {
        if
        :: log[i].number == 0 -> fenceAt = lesser(fenceAt, i)
        :: log[i].number == 1 && i < fenceAt -> take(1, i)
        :: log[i].number > 1 && (log[i].number >= current || !has(ignoreOlderParts)) ->
            if
            :: log[i].number != current -> current = log[i].number; got = 0; arrivals = 0; currentAt = i
            :: else
            fi;
            got = got | bitOf(log[i].index);
            arrivals++;
            if
            :: (has(partsByIndex) -> got == BOTH : arrivals == 2) && (has(countAtLastPart) -> i : currentAt) < fenceAt ->
                promise(recordsAreWhole, got == BOTH);
                take(current, currentAt)
            :: else
            fi
        :: else
        fi
    }
}

// Two readers, one after the other, while the zombie's parts go on landing.
active proctype successor() {
    byte reads;
end:
    d_step { faults > 0 -> faults--; fenced = true; append(0, 0) }
    do
    :: d_step { reads < 2 ->
        reads++;
        scan();
        promise(countedRecordsSurvive, counted <= taken);
        promise(readersAgree, verdict == 255 || verdict == taken);
        verdict = taken
    }
    :: reads == 2 -> break
    od
}

init {
    timeout -> promise(finishes, fenced || counted == RECORDS)
}
