// Savepoints of one job are taken one after another, and each takes over the file of an earlier one or adds its own. Meanwhile any
// of them is deleted, and the pool is collected. A listing looks at one savepoint at a time, in any order.

mtype = {
    markBeforeChoosing,   // without it: staysWhole
    shunDeletedBase,      // without it: staysWhole
    waitForMarked,        // without it: staysWhole
    keepNamedFiles,       // without it: staysWhole
    onlyFilesOfDeleted,   // without it: staysWhole
    compareTombstones     // without it: staysWhole
}

#define SAVEPOINTS 3
#define ALL 7
#define FAULTS 1
#include "common.h"

bool staysWhole = true, finishes = true;

// Sets of savepoints. A file goes by the savepoint that added it.
byte markers, manifests, tombstones, files;
byte fileOf[SAVEPOINTS];

// Files whose deletion has been asked for, and may be carried out at any later time.
byte doomed;
bool collectionDue;

#define isWhole(s) (!member(s, manifests) || member(s, tombstones) || member(fileOf[s], files))
#define checkAll promise(staysWhole, isWhole(0) && isWhole(1) && isWhole(2))
#define mayBeBase(s) (member(s, bases) && (!member(s, tombstones) || !has(shunDeletedBase)))

active proctype taker() {
    byte s, bases;
    do
    :: s < SAVEPOINTS ->
        markers = markers | (has(markBeforeChoosing) -> bitOf(s) : 0);
        bases = manifests;
        if
        :: d_step { mayBeBase(0) -> fileOf[s] = fileOf[0] }
        :: d_step { mayBeBase(1) -> fileOf[s] = fileOf[1] }
        :: d_step { fileOf[s] = s; files = files | bitOf(s) }
        fi;
        d_step { markers = markers | bitOf(s); bases = 0 }
        if
        :: d_step { manifests = manifests | bitOf(s); checkAll }
        // It fails, and is swept.
        :: d_step { faults > 0 -> faults--; markers = markers & ~bitOf(s); files = files & ~bitOf(s) }
        fi;
        d_step { collectionDue = true; s++ }
    :: else -> break
    od
}

#define deletionOf(s) \
    :: d_step { member(s, manifests) && !member(s, tombstones) -> tombstones = tombstones | bitOf(s) } \
    :: d_step { member(s, manifests & tombstones) -> manifests = manifests & ~bitOf(s); collectionDue = true } \
    :: d_step { member(s, markers & tombstones & ~manifests) -> markers = markers & ~bitOf(s) } \
    :: d_step { member(s, doomed) -> doomed = doomed & ~bitOf(s); files = files & ~bitOf(s); checkAll }

active proctype deleter() {
end:
    do
    deletionOf(0)
    deletionOf(1)
    deletionOf(2)
    od
}

#define look(s) \
    :: d_step { !member(s, listed) -> \
        listed = listed | bitOf(s); \
        needed = needed | (member(s, manifests) && has(keepNamedFiles) -> bitOf(fileOf[s]) : 0); \
        needed = (member(s, markers & ~manifests & ~deleted) && has(waitForMarked) -> ALL : needed) \
    }

active proctype collector() {
    byte deleted, candidates, listed, needed;
end:
    do
    :: d_step { collectionDue -> collectionDue = false; deleted = tombstones }
        candidates = (has(onlyFilesOfDeleted) -> files & deleted : ALL);
        do
        look(0)
        look(1)
        look(2)
        :: listed == ALL -> break
        od;
        skip;
        d_step {
            if
            :: deleted != tombstones && has(compareTombstones) -> collectionDue = true
            :: else -> doomed = doomed | (candidates & ~needed)
            fi;
            deleted = 0; candidates = 0; listed = 0; needed = 0
        }
    od
}

init {
    timeout -> promise(finishes, files == 0 && markers == 0)
}
