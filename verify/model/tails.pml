// A journal loses its last commits, whose results are published or on their way, and then the term is fenced.

mtype = {
    askTheOutput,      // without it: noRepeat
    awaitLastBatches,  // without it: noRepeat
    keepToScope,       // without it: noRepeat
    readTheNote,       // without it: noRepeat
    commitAfterNote,   // without it: noRepeat
    fenceTheProducer,  // without it: noRepeat
    holdUntilChecked,  // without it: noRepeat
    holdUnasked,       // without it: noRepeat
    askUnwritten,      // without it: noRepeat
    findOwnLastCommit, // without it: noRepeat
    askAgain,          // without it: neverSilent
    doubtOldBrokers    // without it: neverSilent
}

#define COMMITS 4
#define FAULTS 4
#define FENCE 255
#include "common.h"

bool noRepeat = true, neverSilent = true, finishes = true;

// Each record is a commit's number or the fence, with the leader epoch under which it was written.
byte record[COMMITS + 1], epochAt[COMMITS + 1], length, epoch;

// Every commit has one result. Those after the output's, up to sent, are on their way.
byte counted, expected, sent, output;
bool working = true, dead;

// Whether a batch has outlived its process, or a loss has cost too few leader epochs.
bool stray;

// Whether the output's leader refuses the term's producer, and whether one that does not has followed it. A stray batch can then only
// be reported.
bool refusing, moved;

// Whether a broker has been seen that can restart and keep its leader epoch.
bool oldBroker;

// Whether the control log has the output in the term's scope. A closer asks no other partition.
bool inScope;

// Whether the store has a note that widens the scope, and whether the term goes by it.
bool noted, widened;

// The closer. It has found so many commits before its fence.
byte kept;
bool fenced, mustAsk, mustWait, mustAskAgain, ended, reported, finished;

// An ended term's successor publishes again all that came after the commits that were kept.
inline check() {
    promise(noRepeat, !ended || output <= kept || (stray && moved));
    promise(neverSilent, !finished || output <= kept || reported)
}

inline ask() {
    reported = reported || (output > kept && mustAsk && has(askTheOutput))
}

#define followsOwnCommit (counted == 0 || record[expected - 1] == counted || !has(findOwnLastCommit))

active proctype worker() {
end:
    do
    :: d_step { working && counted < COMMITS ->
        record[length] = counted + 1;
        epochAt[length] = epoch;
        if
        :: length == expected && followsOwnCommit -> counted++; expected++; widened = noted; sent = (inScope || widened || !has(keepToScope) -> counted : sent)
        :: else -> working = false
        fi;
        length++
    }
    // The term asks for a wider scope, and is told once that is logged. One that is fenced is told nothing.
    :: d_step { working && !inScope && !fenced -> inScope = true; sent = counted }
    // With no controller it leaves a note, which it can do although it is fenced.
    :: d_step { working && !inScope && !noted -> noted = true; sent = (has(commitAfterNote) -> sent : counted) }
    :: d_step { !dead && faults > 0 -> faults--; dead = true; working = false; sent = output }
    :: d_step { !dead && faults > 0 && sent > output -> faults--; dead = true; working = false; stray = true }
    od
}

active proctype brokers() {
    byte left;
end:
    do
    :: d_step { sent > output && !refusing -> output++; check() }
    :: d_step { faults > 0 && refusing -> faults--; refusing = false; moved = true }
    // A clean election.
    :: d_step { faults > 0 && !fenced -> faults--; epoch++ }
    // A time with no leader, and then one that lacks the tail. An old broker may do without a new epoch.
    // The first commit was reported, so its loss would show.
    :: atomic { faults > 0 && !fenced && length > 1 ->
        faults--;
        select (left : 1 .. length - 1);
        length = left;
        left = 0;
        if
        :: epoch = epoch + 2
        :: oldBroker = true; stray = true
        fi
    }
    od
}

active proctype controller() {
end:
    length > 0;
    d_step {
        do
        :: kept < length && record[kept] == kept + 1 -> kept++
        :: else -> break
        od;
        // A gap in the numbers shows the loss by itself.
        reported = kept < length;
        mustWait = epoch - epochAt[kept - 1] > 1 && has(awaitLastBatches);
        // If the leader that took the last commit also takes the fence, no output is asked at all.
        mustAsk = (inScope || (noted && has(readTheNote))) && (epoch != epochAt[kept - 1] || (oldBroker && has(doubtOldBrokers)));
        mustAskAgain = mustAsk && has(askAgain);
        record[length] = FENCE;
        length++;
        fenced = true
    }
    if
    :: !mustWait || dead
    // The stamps have grown too old.
    :: d_step { mustWait -> sent = output }
    fi;
    // If the output still lacks some of the journal's results, the term may end here. Its successor then holds back its own.
    if
    :: d_step { ask(); ended = !reported && !has(holdUntilChecked); check() }
    // So it may if the output does not answer at all.
    :: d_step { mustAsk && !reported -> ended = !has(holdUnasked); check() }
        // A new leader reads the journal from its recovery point, and may find no result for this output there.
        if
        :: skip
        :: d_step { mustAsk = has(askUnwritten); mustAskAgain = mustAskAgain && mustAsk }
        fi
    fi;
    refusing = mustAskAgain && has(fenceTheProducer);
    d_step { ask(); ended = ended || !reported; check() }
    // The stamps have grown too old, whether or not it had waited for that.
    d_step { sent = output; reported = reported || (output > kept && mustAskAgain); finished = true; check() }
}

init {
    timeout -> promise(finishes, finished || length == 0)
}
