# Restarts with the disk intact

A worker that was killed and restarted at once got back only two thirds of its own keys, and 139% of its state was copied. After a restart of the whole job, the first worker
back was given every key, and the plans that followed moved 224% of them.

| how a plan learns what a disk holds | |
| --- | --- |
| Remember each id's ranges in the control log | Left. An id says nothing about its disk, which a pod may or may not keep |
| The worker keeps a list of its ranges on its disk | Left. It needs a new stored file, and would not know that another owner has compacted those ranges since |
| The worker reports a hash of each file's name while it has no ranges | Chosen. Names are unique for ever, the leader knows each range's files, and a new leader simply hears them again |

Its weakness is that files are sparse, and Java cannot ask how much of one is there. Two neighbours can each have a part of the same file. Any flush since the cut tells them apart.
So does `LastRanges`, which the controller keeps in memory: what each id held when its last term ended. That is only a hint, and counts only if the worker still has most of those files.

On real processes, with four workers, 1.3 GiB of imported state, no load, and a store that answers in 30 to 80 ms:

| | plans | copied |
| --- | --- | --- |
| One worker killed, and back after 19 s | 2 | Nothing by that worker, and it landed in 1.2 s. The survivors had fetched all of its state by then |
| All four killed | 1 | 17%: two workers that had parts of one file were given each other's halves. The other two copied nothing. |

Later we killed all four workers of a job with 679 MiB of imported state in six partitions, so that two pairs of neighbours shared files. The store was a directory, and there was no load.

| how a tie between neighbours is broken | copied in each restart |
| --- | --- |
| The worker with fewer other files | 34%, 16% |
| The ids of the ended terms that still own one of the range's epochs | 16%, 0. Workers that are killed together can be fenced apart, and the first restart had a failover in between. We suppose that this retired the epochs in question |
| **The ranges that each id last held, the earliest to fail first** | 0, 0, 0; the last with a failover in between |

**Survivors do not wait for a worker that may come back.** Until a failover has landed, every miss goes to the store. So they copy for as long as the worker is away,
and the aim of copying 2% in all is met only by the worker that returns.

**Workers that stall together also get one plan.** In `simulate --fleet 192`, half the fleet stalls, and a dozen workers are fenced. One worker then talked to 16 others.
Two spares woke 100 ms before the fenced workers had joined again, so one plan overtook another. A plan that leaves vacancies now waits 0.75 s for more spares.
Likewise a failover waits up to one heartbeat for workers that are about to be fenced too. That was our first guess at the cause, and it did not mend this.

## A restart after other faults
[A tenth of the fleet](../runs/the-fleet-on-separate-machines.md#a-tenth-again) copied 12.7 of 194 GB after a whole restart. We had blamed moves that were still landing, but the controller's log shows that they had ended before the kill.
The restart's one plan gave 29 of 32 partitions back to their owners. It moved 11.8 GiB of the other three, which is all that was copied, to even out a job in which two workers had a third of a share or less.

| cause | now |
| --- | --- |
| With no range owned, every move counted as needed, so the plan evened out the job from the store | A range counts as being where its files are. Unevenness waits for a rescue or a rescale, as it does when a worker is replaced |
| Five of the ten workers that had come back before were also given ranges that they had handed over 13 s before they died. That had stripped the two new owners | What an active worker had handed over goes back to it only if the range has no owner, and its new owner lacks most of the files |
| Parts of shared files made some of them seem to have three times what they had | Files alone count only if the controller does not know what the worker held |

`ManyReturnsTest` shows the first two: half a partition and a third of one ended away from their owners, and now nothing does.
The tenth worker to come back was left as a spare. Its ranges may have landed by then, but the workers' logs were not kept.

## A third of the fleet, and then all
In a tenth of the fleet, ten workers failed in four plans and came back in nine. We then staged the whole in the simulator, with 320 workers and ten spares.
A broker was lost and 106 workers were killed within a second. After 20 s they came back within seven. Then every process was restarted.

| | one plan at each tick | with `PlanSpacing` |
| --- | --- | --- |
| plans of the failover | 22 | 7 |
| plans of the return | 56 | 12 |

Waiting for a quiet moment, as joins do, would delay the plan for a single worker too, so it was not built. With spacing, the last ranges of such a failure wait up to 0.5 s longer for an owner.

The tenth's log also showed the old terms of a whole restart being fenced sixteen at a time, 1.5 s apart, since `MassSilence` took them for stalled. That would be 9 s at 320 workers.
A term whose worker has asked to join again now gets no such patience. In the simulator all 330 were fenced within 3 s of the new leader's start.
