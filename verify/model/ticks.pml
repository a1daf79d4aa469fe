// Controllers confirm the end of an input, then that it has not grown, and then the end of a broadcast table. Each may write that as a tick,
// which may be lost or late. Meanwhile records and changes are acknowledged, the input gains a partition or loses its tail, and a deposed
// leader may answer for either topic. A reader takes any tick that has a record for the record's cut, and any that lacks it for a time before it.

mtype = {
    inputsFirst,      // without it: missesNoChange
    confirmTheTable,  // without it: missesNoChange
    leaderEpochs,     // without it: missesNoChange
    confirmTheInput,  // without it: seesNoLaterChange
    denyGrowth,       // without it: seesNoLaterChange
    earlierCutBefore  // without it: seesNoLaterChange
}

#define RECORDS 2
#define CHANGES 2
#define TICKS 2
#define FAULTS 2
#include "common.h"

bool missesNoChange = true, seesNoLaterChange = true, finishes = true;

// Kafka. The input's second partition exists once it has grown.
byte inputEnd, epoch, tableEnd;
bool grown;

typedef Record {
    bool exists, isInNewPartition;
    byte offset, leaderEpoch;
    byte changesBefore
}
Record record[RECORDS];
byte sent;

// cutBefore is that of a tick which was answered before this one was asked, as the ticks' times show.
typedef Tick {
    bool isWritten, deniesGrowth;
    byte end, leaderEpoch, cut, cutBefore
}
Tick tick[2];
byte begun, answeredCut, polling;

#define covers(t, r) (!record[r].isInNewPartition && record[r].offset < tick[t].end && (record[r].leaderEpoch <= tick[t].leaderEpoch || !has(leaderEpochs)))
#define lacks(t, r) (record[r].isInNewPartition -> (tick[t].deniesGrowth || !has(denyGrowth)) : !covers(t, r))
#define counts(t, r) (tick[t].isWritten && record[r].exists)

inline read(t, r) {
    promise(missesNoChange, !counts(t, r) || !covers(t, r) || tick[t].cut >= record[r].changesBefore);
    promise(seesNoLaterChange, !counts(t, r) || !lacks(t, r) || (has(earlierCutBefore) -> tick[t].cutBefore : tick[t].cut) <= record[r].changesBefore)
}

inline readAll() {
    read(0, 0); read(0, 1); read(1, 0); read(1, 1)
}

inline send(toNewPartition) {
    record[sent].exists = true;
    record[sent].isInNewPartition = toNewPartition;
    record[sent].offset = inputEnd;
    record[sent].leaderEpoch = epoch;
    record[sent].changesBefore = tableEnd;
    inputEnd = inputEnd + (toNewPartition -> 0 : 1);
    sent++;
    readAll()
}

// A deposed leader answers from a log that has stopped growing. If it is found out, the poll goes without an answer and nothing is written.
inline askTable() {
    if
    :: tick[me].cut = tableEnd
    :: d_step { faults > 0 && tableEnd > 0 -> faults--; tick[me].cut = tableEnd - 1; isAnswered = isAnswered && !has(confirmTheTable) }
    fi
}

inline askInput() {
    if
    :: d_step { tick[me].end = inputEnd; tick[me].leaderEpoch = epoch }
    :: d_step { faults > 0 && inputEnd > 0 ->
        faults--; tick[me].end = inputEnd - 1; tick[me].leaderEpoch = epoch; isAnswered = isAnswered && !has(confirmTheInput)
    }
    fi;
    tick[me].deniesGrowth = !grown
}

proctype controller(byte me) {
    bool isAnswered;
end:
    do
    :: d_step { begun < TICKS -> begun++; polling++; tick[me].isWritten = false; tick[me].cutBefore = answeredCut; isAnswered = true };
        if
        :: has(inputsFirst) -> askInput(); askTable()
        :: else -> askTable(); askInput()
        fi;
        d_step { answeredCut = (isAnswered -> greater(answeredCut, tick[me].cut) : answeredCut) };
        if
        :: d_step { tick[me].isWritten = isAnswered; polling--; readAll() }
        :: d_step { faults > 0 -> faults--; polling-- }
        fi
    od
}

proctype kafka() {
end:
    do
    :: d_step { sent < RECORDS -> send(false) }
    :: d_step { sent < RECORDS && grown -> send(true) }
    :: d_step { tableEnd < CHANGES -> tableEnd++ }
    :: d_step { !grown -> grown = true }
    // The record that is lost had not been read.
    :: d_step { faults > 0 && sent > 0 && record[sent - 1].exists && !record[sent - 1].isInNewPartition ->
        faults--; record[sent - 1].exists = false; inputEnd--; epoch++
    }
    od
}

init {
    atomic { run controller(0); run controller(1); run kafka() }
    timeout -> promise(finishes, polling == 0)
}
