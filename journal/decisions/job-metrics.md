# Offsets in a group, a job's own metrics, and resources

Users of Flink and Kafka Streams watch lag with tools that read consumer groups, count things in their functions, and open connections once. A job here could do none of that.

## Who writes the group's offsets
| option | requests at 320 workers | against |
| --- | --- | --- |
| Each worker, for its ranges | 160 a second | A partition can have several owners, and none knows the others' offsets. A fenced worker could write too. |
| **The leading controller, from heartbeats** | one every two seconds | The offsets are about two seconds old. |

The controller already has each range's committed offset, so this needed no new message. It writes only those that have moved, and all of them once a minute, since Kafka forgets the offsets of an empty group.
The writing is outside the engine, with Kafka's own admin client, because nothing depends on it. The choice of offsets is inside, where the simulator holds it to the journals.

A range of an input that has gained partitions reports the sum of its sources' offsets. The first version took that for its own partition's, and a run showed 11,809 for a partition that ended at 4,471.
It now goes by each source, and the workload `GROWTH` holds it to the partitions' ends.

## What a counter counts
A function is run ahead of its turn, in rehearsals, and again after a failure, so a plain counter would count some events several times.

| option | never twice | never lost | cost |
| --- | --- | --- | --- |
| Count in the call | no | no | none |
| Count when the call takes effect | no: a fenced worker's last commit is done again | no | none |
| **Count when the commit counts** | yes | no | one map for each commit |
| Keep it in each range's checkpoint | yes | yes | a format change; a split range cannot divide its sum |

Only the third was built. Prometheus expects counters to start again, and state already is the exact kind. A job that counts nothing pays two tests of an empty map for each event.

## Closing
A worker that gives up on draining still processes while its shutdown hook runs. If `close` ran beside it, a function would find its connection closed and throw, and with
`onFailure(DEAD_LETTER)` a sound event would be committed as a dead letter. So `close` runs on the engine's thread, which then never runs anything else.

The first run on real processes showed that `down` killed workers as soon as they were fenced, before they had closed anything. It now waits for them to exit.
