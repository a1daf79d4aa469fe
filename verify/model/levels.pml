// A feature level is raised while nodes of an older and a newer build join, take over, act on after they were deposed,
// and recover the control log from the store's copy. The older build supports level 0 only.

mtype = {
    membersSupport,   // without it: neverMisread
    checkOnAdmission, // without it: neverMisread
    durableFirst,     // without it: neverLowered
    copyFirst,        // without it: neverLowered
    levelInLog,       // without it: onlyFitLead
    levelInCopy,      // without it: onlyFitLead
    levelInCommits,   // without it: neverMisread
    anyLeaderFinishes // without it: finishes
}

#define FAULTS 5
#include "common.h"

bool neverMisread = true, neverLowered = true, onlyFitLead = true, finishes = true;

#define OLDER 0
#define NEWER 1

// A raise has two steps: the level is first required of every node, and then in force.
mtype:Step = { Required, InForce }
typedef Control { mtype:Step step; bool hasOlderWorker }
Control log, copy;
byte generation;

// Whether a node has written something that only the newer build understands.
bool used;

#define assign(to, from) to.step = from.step; to.hasOlderWorker = from.hasOlderWorker
#define same(a, b) (a.step == b.step && a.hasOlderWorker == b.hasOlderWorker)

inline check() {
    promise(neverMisread, !(used && log.hasOlderWorker));
    promise(neverLowered, !used || log.step != 0)
}

inline standBy() {
    claim = 0;
    known.step = 0;
    known.hasOlderWorker = false;
    admitting = false;
    copied = false;
    began = false
}

inline lead() {
    generation++;
    claim = generation;
    assign(known, log);
    promise(onlyFitLead, build == NEWER || log.step == 0);
    check()
}

#define isDeposed (claim != generation)
#define mayRead(state, safeguard) (build == NEWER || state.step == 0 || !has(safeguard))
#define isRequiredForGood (!has(durableFirst) || copied || (!has(copyFirst) && !isDeposed && log.step != 0))

proctype controller(bit build) {
    // What it has decided, which runs ahead of the log. It leads, or thinks so, while it has a claim.
    Control known;
    byte claim;
    bool admitting, copied, began;
end:
    do
    :: d_step { claim == 0 && (generation == 0 || faults > 0) && mayRead(log, levelInLog) ->
        faults = faults - (generation > 0);
        lead()
    }
    // The control log is lost. A recovery fences every worker.
    :: d_step { claim == 0 && faults > 0 && mayRead(copy, levelInCopy) ->
        faults--;
        log.step = copy.step;
        log.hasOlderWorker = false;
        lead()
    }
    :: d_step { claim != 0 && isDeposed -> standBy() }
    // It is restarted, and leads again.
    :: d_step { claim != 0 && faults > 0 && build == NEWER -> faults--; standBy(); lead() }
    :: d_step { claim != 0 && !isDeposed && !same(known, log) -> assign(log, known); check() }
    :: d_step { claim != 0 && !isDeposed && same(known, log) && known.step != 0 && !copied ->
        assign(copy, known);
        copied = true
    }
    // An older worker asks to join, and Kafka takes a while to give it a producer id.
    :: d_step { claim != 0 && faults > 0 && !admitting && known.step == 0 -> faults--; admitting = true }
    :: d_step { admitting ->
        admitting = false;
        known.hasOlderWorker = known.hasOlderWorker || known.step == 0 || !has(checkOnAdmission)
    }
    :: d_step { claim != 0 && known.hasOlderWorker -> known.hasOlderWorker = false }
    // It does not wait for the other controller, which an operator may have given up on.
    :: d_step { claim != 0 && build == NEWER && known.step == 0 && (!known.hasOlderWorker || !has(membersSupport)) ->
        known.step = Required;
        began = true
    }
    :: d_step { known.step == Required && build == NEWER && isRequiredForGood && (began || has(anyLeaderFinishes)) ->
        known.step = InForce
    }
    // A leader uses the level as soon as it has decided on it, and so no later than any worker.
    :: d_step { known.step == InForce && build == NEWER && !used -> used = true; check() }
    // Even a deposed leader can fence a worker, read its journal and publish its last results.
    :: d_step { claim != 0 && build == OLDER && used ->
        promise(neverMisread, has(levelInCommits));
        standBy()
    }
    od
}

init {
    atomic { run controller(OLDER); run controller(NEWER) };
    timeout -> promise(finishes, log.step != Required)
}
