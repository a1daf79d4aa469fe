# Changing a running job's graph

## The problem
An upgrade replaces workers one at a time, so old and new code work side by side. That cannot add a stage: an old worker has no code for it, and a new worker's
records would go to a topic that nobody reads. A trial of a billing job showed what users did instead. They stopped the job, exported 100 MB of JSON, forged lines for the
new stage, imported that, and started under a new name. The refusal of the plain upgrade also left the job unhealthy for a minute.

## Options
Only the last was built. The figures for the others are from earlier measurements or are estimates.

| option | pause | why not |
| --- | --- | --- |
| Stop at a savepoint, and start a new job that matches stages by name | the savepoint's copy, a start, and cold state: 5.5 s for the savepoint alone at 50 MB | It grows with the state, and the job changes its name. |
| Two graphs at work together, one worker at a time | none | A key's records would pass an inserted stage on some workers and not on others, so they could overtake each other. Every stage would need a barrier, and ranges have none. |
| Drain, fence every old worker, and start the new ones from the store | about a failover | The whole fleet would read its working set from the store at once, while the old workers have it in memory. |
| Drain, change the leader, and make one ordinary move | 1.1 to 1.6 s | It needs a second set of workers for a while. |

In one run on four cores, the drain and the claim took 60 ms, the admission of a worker 350 ms, and its first commit and the plan 420 ms. The rest was the new worker's
first events on a cold JVM. Admitting the new workers before the drain would save up to 770 ms. It was left out, since they would need their topology, and so their partition ids, before it is settled.

## Choices within it
- **Two controllers.** A leader needs the job's own partitioners and stages, so the old one cannot run the new graph. Loading a second jar into it would give a node code at run time, which nothing else does.
  The first sketch had the old leader log the new graph. That made a point of no return before the new controller had shown that it could lead. Now the claim comes first, and the log's order settles it against a call-off.
- **Every stage drains**, although only those that change must. It is one rule, and it lets the records between stages change their format in the same upgrade.
- **Ids are never used again.** Renumbering would have meant rewriting checkpoints, and old workers could not have served as sources.
- **A version, not a switch.** A switch that was left in an old controller's configuration would offer to go back after the next change. A version that the job has reached does nothing.
- **A drop needs its own option.** `--abandon-state` names stay with all later code, so a stage could never have come back under its name.
- **A new input starts at the watermark of the kept stages that it leads to.** Otherwise its old events reach a window behind that watermark, where they block the range.

## What failed
- The planner sized an array by the number of partitions, and crashed on the first gap in the ids. The simulator found it in 16 of its first 24 seeds.
- Five of the first 60 seeds never finished, because the storm had left a needed controller off for good. That was the workload's fault, and it now starts them again.
- The local command took 38 s for a change that paused the job for one. It asked the old controller for the status, and that did not know the new one's address.

## Mirrors
MirrorMaker translates a group's offsets from pairs that it notes now and then, so its answer may be too low. For a consumer that means a few repeats, but here it would count records twice in the state.
A savepoint can also have several offsets in one partition, which a group cannot hold. So `savepoint translate` compares the records themselves, from the first record of the last one's time.
The price is that both Kafkas must be up, so it belongs to the backup and not to the recovery.
