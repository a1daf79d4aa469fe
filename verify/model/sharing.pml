// Two partitions of a stage share one Kafka partition. Each reads all of it, and takes only its own keys' records.

mtype = {
    takeOwnKeys,       // without it: onceAndInOrder
    trimBehindAll,     // without it: neverTrimmed
    cutAllAtTheEnd,    // without it: savedWhole
    markPerLog,        // without it: neverLate
    passOthersRecords  // without it: finishes
}

#define FAULTS 2
#define RECORDS 2
#define READERS 2
#define LENGTH (READERS * RECORDS + RECORDS)
#define MARK READERS
#include "common.h"

bool onceAndInOrder = true, neverTrimmed = true, savedWhole = true, neverLate = true, finishes = true;

// The shared log, from its start on. A record is for a reader, or is a mark for all, and has a time from 1 on.
byte readerAt[LENGTH], timeAt[LENGTH], length, start;

// The sender has one record for each reader and time. outputs.pml and holds.pml show that it publishes each once, and a key's in order.
byte sent[READERS], markedThrough;

// Each reader's checkpoint: its offset, the time of its last record, and its watermark. And the same in its owner's memory.
byte offset[READERS], count[READERS], watermark[READERS];
byte nextOffset[READERS], nextCount[READERS], nextWatermark[READERS];

// A savepoint pauses the sender, takes the end of the log, and cuts each reader once it has come so far.
bool paused, saved;
byte cutEnd, cutReaders;

inline append(reader, time) {
    readerAt[length] = reader;
    timeAt[length] = time;
    length++
}

active proctype sender() {
end:
    do
    :: d_step { !paused && sent[0] < RECORDS -> sent[0]++; append(0, sent[0]) }
    :: d_step { !paused && sent[1] < RECORDS -> sent[1]++; append(1, sent[1]) }
    // Every reader of the log sees a mark, so it must be behind the records for them all.
    :: d_step { !paused && markedThrough < sent[0] && (markedThrough < sent[1] || !has(markPerLog)) -> markedThrough++; append(MARK, markedThrough) }
    od
}

#define isOwn (readerAt[nextOffset[own]] == own || (readerAt[nextOffset[own]] != MARK && !has(takeOwnKeys)))

active [READERS] proctype reader() {
    byte own = _pid - 2;
end:
    do
    :: d_step { nextOffset[own] < length ->
        promise(neverTrimmed, nextOffset[own] >= start);
        if
        :: readerAt[nextOffset[own]] == MARK -> nextWatermark[own] = timeAt[nextOffset[own]]
        :: isOwn ->
            nextCount[own]++;
            promise(onceAndInOrder, readerAt[nextOffset[own]] == own && timeAt[nextOffset[own]] == nextCount[own]);
            promise(neverLate, timeAt[nextOffset[own]] > nextWatermark[own])
        :: else
        fi;
        nextOffset[own]++
    }
    // It commits its offset even if it has only passed others' records.
    :: d_step { offset[own] < nextOffset[own] && (has(passOthersRecords) || count[own] < nextCount[own]) ->
        offset[own] = nextOffset[own];
        count[own] = nextCount[own];
        watermark[own] = nextWatermark[own]
    }
    // A move or a failover.
    :: d_step { faults > 0 ->
        faults--;
        nextOffset[own] = offset[own];
        nextCount[own] = count[own];
        nextWatermark[own] = watermark[own]
    }
    :: d_step { paused && !member(own, cutReaders) && (offset[own] >= cutEnd || (own > 0 && !has(cutAllAtTheEnd))) ->
        promise(savedWhole, count[own] == sent[own]);
        cutReaders = cutReaders | bitOf(own)
    }
    od
}

#define safeStart (has(trimBehindAll) -> lesser(offset[0], offset[1]) : offset[0])

active proctype leader() {
end:
    do
    :: d_step { start < safeStart -> start = safeStart }
    :: d_step { !paused && !saved -> paused = true; cutEnd = length }
    :: d_step { paused && cutReaders == bitOf(READERS) - 1 -> paused = false; saved = true }
    od
}

init {
    timeout -> promise(finishes, saved && start == LENGTH)
}
