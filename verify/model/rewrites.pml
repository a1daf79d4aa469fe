// One piece of a savepoint is rewritten for other partitions. The leader gives it out again when an attempt is late, silent or fails,
// and an attempt that it has given up may still upload. Two attempts need not write the same bytes, and a worker may have another store.

mtype = {
    namesByAttempt, // without it: filesAreAsReported
    checkOwnStore,  // without it: filesAreAsReported
    oneResult,      // without it: keysOnce
    hedge           // without it: finishes
}

#define FAULTS 3
#define ATTEMPTS (FAULTS + 1)
#define NOBODY 255
#include "common.h"

bool filesAreAsReported = true, keysOnce = true, finishes = true;

// By name, the attempt whose bytes the job's store has.
byte store[ATTEMPTS] = NOBODY;
byte begun, awaited, reported, results, chosen = NOBODY;
#define nameOf(attempt) (has(namesByAttempt) -> (attempt) : 0)

inline check() {
    promise(filesAreAsReported, chosen == NOBODY || store[nameOf(chosen)] == chosen)
}

proctype attempt(byte id) {
    if
    :: d_step { store[nameOf(id)] = id; check() }; reported = reported | bitOf(id)
    :: d_step { faults > 0 -> faults--; reported = reported | bitOf(id) } // It has written to another store.
    :: d_step { faults > 0 -> faults--; awaited = awaited & ~bitOf(id) }; // It falls silent, and uploads all the same.
       d_step { store[nameOf(id)] = id; check() }
    :: d_step { faults > 0 -> faults-- } // Its disk hangs.
    fi
}

inline hear(id) {
    d_step { member(id, reported & awaited) ->
        awaited = awaited & ~bitOf(id);
        if
        :: (store[nameOf(id)] != NOBODY || !has(checkOwnStore)) && (results == 0 || !has(oneResult)) ->
            chosen = id;
            results++;
            promise(keysOnce, results == 1);
            check()
        :: else
        fi
    }
}

active proctype leader() {
end:
    do
    :: atomic { results == 0 && begun < ATTEMPTS && (awaited == 0 || has(hedge)) ->
        awaited = awaited | bitOf(begun);
        run attempt(begun);
        begun++
    }
    :: hear(0)
    :: hear(1)
    :: hear(2)
    :: hear(3)
    od
}

init {
    timeout -> promise(finishes, results > 0)
}
