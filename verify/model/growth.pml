// An input grows twice. Two producers send one key, and each learns of a growth when it pleases. The key's range reads it from up to
// three partitions, and may fail over. The key may stay where it is, move on, or come back to the partition that it had left.
// In some runs only one producer sends, and the range sends a mark of its progress to a join. cuts.pml has the watermarks.

mtype = {
    waitForEarlier,        // without it: inOrder
    endAfterRead,          // without it: inOrder
    confirmedEnds,         // without it: inOrder
    checkOlderPlacements,  // without it: inOrder
    endsAfterTheWord,      // without it: inOrder
    askBeforeComeback,     // without it: inOrder
    startWhereStopped,     // without it: exactlyOnce
    commitEverySource,     // without it: exactlyOnce
    markEverySource,       // without it: marksHold
    denyAfterAsking        // without it: marksHold
}

// The first producer sends events 0 to 2, each after the last was acknowledged. The second sends event 3.
#define EVENTS 4
#define OF_FIRST 3
#define FAULTS 2
#include "common.h"

bool inOrder = true, exactlyOnce = true, marksHold = true, finishes = true;

// The key's partition by each number that the topic has, which number that is now, and which the job reads by.
byte place[3], grown, followed;

// An operator has said that no producer uses a lower number than this generation's.
byte usedByAll;

byte log[3 * EVENTS], length[3];
byte believed[2], sent[2];

// A source is named by its generation. Generation g has one if the key came to another partition with it.
byte offset[3], committedOffset[3], start[3];
byte applied, committedApplied;

// The gate of a generation: how far it is open, and the question that is under way or waits to be met.
byte cleared[3], seen[3], ends[3 * 3], step[3];

// A mark that is being made: the events that had been acknowledged by its time, and the ends that the range must reach.
byte markStep, acknowledged, marked, markEnds[3];

#define IDLE 0
#define SEEN 1
#define ASKED 2
#define DENIED 3

#define exists(g) ((g) <= followed && ((g) == 0 || place[g] != place[greater(g, 1) - 1]))
#define comesBack (place[2] == place[0] && place[1] != place[0])
#define hasNext(g) (exists(g) && offset[g] < length[place[g]])
#define isMetBy(g, earlier) ((earlier) >= (g) || !exists(earlier) || offset[earlier] >= ends[3 * (g) + (earlier)])

// Where the key has come back, its records from the growth's start on are the later source's.
#define takes(g) ((g) != 0 || followed < 2 || !comesBack || offset[0] < start[2])

// Until it notices a growth, the stage goes on with the records that lie where the number that it reads by puts them.
#define mayUseRead(g) (followed == grown || place[g] == place[followed] || !has(checkOlderPlacements))

// No producer is left with the first number, and the job has processed all that they sent by it.
#define isComplete (followed == 1 && believed[0] == 1 && believed[1] == 1 && committedOffset[0] == length[0])

inline closeGates() {
    cleared[1] = 0; cleared[2] = 0;
    seen[1] = 0; seen[2] = 0;
    step[1] = IDLE; step[2] = IDLE;
    ends[3] = 0; ends[6] = 0; ends[7] = 0
}

inline forgetMark() {
    markStep = IDLE; marked = 0;
    markEnds[0] = 0; markEnds[1] = 0; markEnds[2] = 0
}

inline newEpoch() {
    forgetMark();
    applied = committedApplied;
    offset[0] = committedOffset[0];
    offset[1] = committedOffset[1];
    offset[2] = committedOffset[2];
    closeGates()
}

inline ask(g, behind) {
    ends[3 * g] = greater(length[place[0]], behind) - behind;
    ends[3 * g + 1] = (g == 2 -> greater(length[place[1]], behind) - behind : 0);
    seen[g] = (has(endAfterRead) -> seen[g] : EVENTS);
    step[g] = ASKED
}

proctype producer(byte p) {
end:
    do
    :: d_step { believed[p] < grown -> believed[p] = grown }
    :: d_step { sent[p] < (p == 0 -> OF_FIRST : 1) ->
        log[EVENTS * place[believed[p]] + length[place[believed[p]]]] = p * OF_FIRST + sent[p];
        length[place[believed[p]]]++;
        acknowledged = acknowledged | bitOf(p * OF_FIRST + sent[p]);
        sent[p]++
    }
    od
}

proctype source(byte g) {
    byte event;
end:
    do
    :: d_step { hasNext(g) && mayUseRead(g) && (g == 0 || offset[g] < cleared[g] || !has(waitForEarlier) || (g <= usedByAll && !has(endsAfterTheWord))) ->
        if
        :: takes(g) ->
            event = log[EVENTS * place[g] + offset[g]];
            promise(exactlyOnce, !member(event, applied));
            promise(inOrder, event == 0 || event >= OF_FIRST || member(event - 1, applied));
            applied = applied | bitOf(event);
            event = 0
        :: else
        fi;
        offset[g]++
    }
    :: d_step { g > 0 && hasNext(g) && step[g] == IDLE && cleared[g] < length[place[g]] ->
        seen[g] = (g <= usedByAll -> EVENTS : length[place[g]]);
        step[g] = SEEN
    }
    :: d_step { step[g] == SEEN -> ask(g, 0) }
    // A deposed leader answers.
    :: d_step { step[g] == SEEN && faults > 0 && !has(confirmedEnds) -> faults--; ask(g, 1) }
    :: d_step { step[g] == ASKED && isMetBy(g, 0) && isMetBy(g, 1) -> cleared[g] = seen[g]; step[g] = IDLE }
    od
}

#define endFor(g) (exists(g) && ((g) == 0 || has(markEverySource)) -> length[place[g]] : 0)

proctype marker() {
end:
    d_step {
        marked = acknowledged;
        markEnds[0] = endFor(0); markEnds[1] = endFor(1); markEnds[2] = endFor(2);
        markStep = ASKED
    };
endDenial:
    d_step { markStep == ASKED && (followed == grown || !has(denyAfterAsking)) -> markStep = DENIED };
endReach:
    d_step { markStep == DENIED && offset[0] >= markEnds[0] && offset[1] >= markEnds[1] && offset[2] >= markEnds[2] ->
        promise(marksHold, subset(marked, applied));
        forgetMark()
    }
}

proctype job() {
end:
    do
    :: d_step { offset[0] != committedOffset[0] || applied != committedApplied ->
        committedApplied = applied;
        committedOffset[0] = offset[0];
        committedOffset[1] = (has(commitEverySource) -> offset[1] : committedOffset[1]);
        committedOffset[2] = offset[2]
    }
    :: d_step { faults > 0 -> faults--; newEpoch() }
    // Every epoch is closed, and the leader logs where they stopped.
    :: d_step { followed < grown ->
        followed++;
        start[followed] = (followed == 2 && comesBack -> committedOffset[0] : 0);
        committedOffset[followed] = (has(startWhereStopped) -> start[followed] : 0);
        newEpoch()
    }
    od
}

// If the key can come back before the first growth is complete, the job asks an operator and promises no order. That is left out here.
proctype administrator() {
end:
    do
    :: d_step { grown == 0 || (grown == 1 && (!comesBack || isComplete || !has(askBeforeComeback))) -> grown++ }
    :: d_step { usedByAll < followed && believed[0] >= followed && believed[1] >= followed -> usedByAll = followed }
    od
}

init {
    atomic {
        if :: place[1] = 0 :: place[1] = 1 fi;
        if :: place[2] = 0 :: place[2] = 1 :: place[2] = 2 fi;
        if :: skip :: sent[1] = 1; run marker() fi;
        run producer(0); run producer(1);
        run source(0); run source(1); run source(2);
        run job(); run administrator()
    }
    timeout -> promise(finishes, sent[0] == OF_FIRST && committedApplied == acknowledged && followed == 2)
}
