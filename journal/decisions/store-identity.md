# Knowing the store, and outlasting a lost journal

## The problem
Version 0.1 trusted whatever `--store` named. In a test from outside, one worker was given a directory that did not exist. It took a range and merged its
runs into that directory, and the collector deleted the old ones from the real store: 2 runs became 0, and `status` said healthy. Runs that were removed
from the store went unnoticed, and a restart then deleted the last copy. With its journal deleted the job hung, and with its control log deleted too it started empty.

## Telling the right store from another
| option | missing mount | old copy | mount swapped while running | cost |
| --- | --- | --- | --- | --- |
| one id, written once and checked at admission | caught | passes | passes | one read for each join |
| the collector stops while a run is missing | too late | too late | too late | none |
| the controller confirms each upload | caught | caught | caught | no snapshots without a controller |
| a marker that is replaced all the time, checked after each upload | caught | caught after one interval | caught | two HEADs for each upload; one HEAD a node and one PUT a job every 5 s |

Stopping the collector looks like enough, but is not. Once a misplaced run is in a committed lineage, the runs that it replaced are in none, and the journal
behind it is trimmed. Sparing those files saves bytes that nothing can find again. So the upload itself must fail, and the collector's rule is only the second defence.
Confirmation by the controller would break the promise that a job runs on without one. We chose the marker.

The marker is a series of empty objects, not one that is overwritten. An upload that timed out can land much later and would turn a counter back, and the
directory store keeps files open for five seconds, so a read would not see a mount change. A leader replaces the marker only after a listing that had every run. Otherwise
a standby with an incomplete copy would make that copy the job's store.

What remains: a node cannot tell the store from a copy that has the last marker it was told of. That is about 5 s while a controller leads, and longer while none does.
A run that goes astray in that window is reported as lost, and its worker uploads it again. If that worker's disk is gone, the range is [rebuilt from the journal](../bugs/bug-Q8-replica-under-a-running-worker.md).

A worker whose store goes wrong while it has ranges is replaced by a spare. Our first version did that at once. When a test emptied the store itself, the workers noticed one after
another, and the job made four needless plans to workers that had not noticed yet. Now the leader must first have replaced the marker twice, which shows that its own store is well.

## Mending
Uploading the file again was the first plan, and covers only half of the cases. After a split, each worker has just its own part of the file, with holes. Such
a worker rewrites its part as a new run, by the path that already lets go of a savepoint's runs.

Deleting old files at start-up turned out to be one of two places that destroyed last copies: a fenced term also deleted all its files as it let go of them.

## An empty control log
It looks the same for a new job and a lost one, so the evidence must come from elsewhere. Files with the job's name are not enough, because two jobs of one
name on different Kafka clusters may share a store. The marker's name therefore has a digest of Kafka's cluster id. All local brokers had the same id, so `up` now draws one for each directory.

We first took any journal with records in it for evidence. In 2 of 300 simulator seeds a stranger wrote to the journal before the job was created, and the job never started. Only the job's own records count now.

A plain `--fresh-start` flag would stay in a manifest and allow the next loss too. So would `--from-savepoint`, which silently went back to an old savepoint. The order therefore
names the lost job's instance, and a savepoint counts as an order only if the lost job did not itself begin from it. It cannot be a logged remedy, since there is no log to put it in.

## A lost journal
A worker used to crash when an append came back at a lower offset, and took the last copy of its state with it. It now waits. We considered three ways on:

- Take a savepoint. A cut needs a commit, and with several stages it needs processing too.
- Let each term continue in the new topic. Every span, recovery point and fence would need to say which topic it is of.
- Let the workers close their own epochs: count what they have without the journal, snapshot it, and release. Then end all terms in one decision.

The last reuses releases and failover as they are, and after it no offset of the old topic is left anywhere, so we chose it. The controller must not fence a worker
whose commits are stuck for this reason, so it asks for the topic's id once in each failure timeout, which is sooner than it would fence.
