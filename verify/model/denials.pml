// An input grows, and each of three brokers hears of that when it pleases. A producer that has the new number from any of them
// sends a sound record to an old partition. The worker reads it, and asks whether the topic has grown before it rejects it.
// A broker may fall silent, and Kafka's controller may be deposed without knowing it.

mtype = {
    askAfterRead,      // without it: keepsSoundRecords
    askTheController,  // without it: keepsSoundRecords
    deposedSaysNothing // without it: keepsSoundRecords
}

#define BROKERS 3
#define FAULTS 2
#include "common.h"

bool keepsSoundRecords = true, finishes = true;

bool grown, isDeposed, deposedKnows;
byte knows, silent;

// The record fits no partition by the old number. It is sound if its producer had the new one.
bool isSent, isSound;

byte denials;
bool controllerDenies, isDecided;

#define mayAsk (!isDecided && (isSent || !has(askAfterRead)))

proctype broker(byte b) {
    bool hasAnswered;
end:
    do
    :: d_step { grown && !member(b, knows) -> knows = knows | bitOf(b) }
    :: d_step { member(b, knows) && !isSent -> isSent = true; isSound = true }
    :: d_step { faults > 0 && silent == 0 -> faults--; silent = bitOf(b) }
    :: d_step { mayAsk && !hasAnswered && !member(b, silent) ->
        hasAnswered = true;
        if
        :: member(b, knows) -> isDecided = true
        :: else -> denials++
        fi
    }
    od
}

proctype controller() {
end:
    do
    :: d_step { !grown -> grown = true }
    :: d_step { faults > 0 && !isDeposed -> faults--; isDeposed = true; deposedKnows = grown }
    :: d_step { isDeposed -> isDeposed = false }
    :: d_step { mayAsk && !controllerDenies && (!isDeposed || !has(deposedSaysNothing)) ->
        if
        :: (isDeposed -> deposedKnows : grown) -> isDecided = true
        :: else -> controllerDenies = true
        fi
    }
    od
}

proctype worker() {
end:
    do
    :: d_step { !isSent -> isSent = true }
    :: d_step { isSent && !isDecided && (denials == BROKERS || (denials == BROKERS - 1 && (controllerDenies || !has(askTheController)))) ->
        promise(keepsSoundRecords, !isSound);
        isDecided = true
    }
    od
}

init {
    atomic { run broker(0); run broker(1); run broker(2); run controller(); run worker() }
    timeout -> promise(finishes, isDecided)
}
