# The check of twins

## The problem
The simulator tried each feature alone, mostly under random faults. The wrong answers of d85756c7 needed no fault, only an operator that met a backlog, a restore or a change of the graph.

## The check
`simulate --job TWINS` draws up to four operators and 40 seconds of records. It runs them undisturbed, and again through a chain of disturbances. Both runs must equal a batch computation, and so each other.
The job may ask no question but `input-grew`, and is given `order-join` only if its senders are unsound. CI runs 48 seeds, at about 4 s of one core each.

A change of the graph must not change the right answers. So each job also echoes its input by a detour, which a change replaces with a join, a stage or nothing. A change may also rename the source.

## What it catches
On d85756c7, 26 of the first 50 seeds fail. That run renamed no source, since the build lacks `resume`. The seeds were matched to bugs by what they showed. `planted-bugs/twins.txt` puts each of these back by itself.

| bug | seeds | what they showed |
| --- | --- | --- |
| CH1 | 9, 32, 48 | one or two echoes were missing |
| BK1 | 22 | after a restore, an event had the row `p281` instead of `p12` |
| JB1 | 5, 34 | after a late start, `joinAsOf` found no row |
| JB5 | 19, 30 | an erasure kept a late record that it should have dropped |
| TW1 | 3, 8, 24 | `joinAsOf` passed on late records in another order |

Building it showed [TW1](../bugs/bug-TW1-late-records-behind-a-join-as-of.md), and its seeds found [TW3](../bugs/bug-TW3-lookups-before-the-first-worker.md).
Seed 237 fails: an upgrade asks for `--same-fields`, since two interval joins in a row read one topic ([PB4](../bugs/bug-PB4-swapped-sides-of-one-topic.md)), and the check gives no such option.

## The second version
The first version passed 9d552cb60, which had 17 known wrong answers. It left out all that shows them: wrong clocks, held records, outages of the controllers, timers and times to live.
The second was written from the design of the fixes, before any of them existed, and by somebody who wrote none of them.

**One right answer is no longer enough.** A lookup may see a change that follows its event by under 0.4 s, and in a gap a wrong clock leaves more open.

| option | verdict |
| --- | --- |
| Keep a quiet second before each change, so that the answer is unique. | Kept for three scripts in ten. Alone it never tries the bound of 0.4 s, and it cannot judge a gap with wrong clocks. |
| Let the batch give sets of answers. | A `reduce` behind a lookup multiplies the sets, and a re-key by the row makes them meaningless. Not built. |
| Have each twin report the rows that it saw, check each against the rules, and go on with it. | Chosen. Later steps are still compared exactly. It costs one more output. |

**A gap is judged by which processes ran**, and not by the ticks that the job wrote. Otherwise a job that failed to write any would excuse itself.

**A timer's cause** is the record that takes the last of its stage's partitions past the timer's time. The undisturbed twins of 9d552cb60 agreed with that model in every seed, which is the evidence that the model is right.

**Each `Trait` and each `Step` has one seed in 48.** A trait that meets an open bug names that bug, and is then kept out of all ordinary seeds. `TwinsSimulationTest` expects it to fail, so a fix must delete the exemption.

**Nodes have troubles of their own** in four seeds of ten, since nodes now record the order: pauses, a lone controller, elections, clocks that jump, and ticks that are lost.

### It fails on the engine of 9d552cb60
The commit 49b9ecd6e has this check and that engine, with some classes renamed. Each line is `simulate --job TWINS --trait TRAIT --seeds 16` there. Times are shortened to their last six digits.

| bug | trait | seeds that fail | one of them |
| --- | --- | --- | --- |
| BV6a | `LOOKUP_WITH_WRONG_CLOCKS` | 1, 2, 5, 6, 7, 9, 11 | 6: "BROADCAST_LOOKUP misses a change: 618400#257 of k0 has t248 and not one of [t255]". Its sender was 46 ms slow. Seeds 1, 5 and 7 show KN4a's allowance instead. |
| KN4b | `LOOKUP_BY_A_TIMER` | 2, 4, 8, 10 to 16 | 8: "BROADCAST_LOOKUP sees a later change: 620000=168141 of k0 has t581 and not one of [t43]" |
| LX3 | `LATE_USES_OF_MOVED_KEYS` | all but 5 and 15 | 2: "echoes: 611000#216 (number 75 of 335) instead of 611100#131 (number 75 of 334); in the undisturbed twin". A late event counted. |
| US1 | `LATE_USES_WITH_A_TIME_TO_LIVE` | all but 6 | 14: "results of k0: 600800#27~-1~0 (number 2 of 79) instead of 600800#27~1403~1". A late event found neither the value nor the map's entry. |

The traits of KN4a, JX5, KN2a, KN1a, ER1, LX2, TW6, KN12 and RP7 fail there too. With all of these exempt, 192 ordinary seeds pass.
The five planted bugs of the first version are still caught. The check also found [TW7](../bugs/bug-TW7-lookup-behind-a-join-that-starts-late.md), which nobody knew of.

### What it found in the fixes, and what it missed
| trait and seeds | in | what they showed |
| --- | --- | --- |
| `LOOKUP_BY_A_TIMER` 116, 124, 128 | 6a13ac9c2 | A late record behind an erasure missed a change that came before it, since a timer at its own old time released it. The exemption for KN4b hid that from ordinary seeds, so a test now runs these and excuses only later rows. |
| `LOOKUP_WITH_WRONG_CLOCKS` 219 | 6a13ac9c2 | A worker's clock jumped inside a range's own window, which then counted as a gap. A slow sender missed a change in calm. |
| `JOIN_WITH_HELD_CHANGES` 118 | a326e8976 | For ten seconds after an election, a backlog counted a change that had come after the event. |

An outside test on real processes found two bugs in the cut of a growth that the twins had passed. They never paused the leader at a growth, and never grew twice by one in a backlog.
The traits `PAUSED_LEADER_AT_THE_GROWTH` and `GROWTH_IN_TWO_STEPS` now do. On c70c38c55's cut they fail in 3 and 7 of their first 12 seeds.
It also found that a raise of the level did not make workers take turns. The twins had excused every later row in a run with a raise, even long after it. `TURNS_AFTER_A_RAISE` raises the level in calm, and excuses nothing from six seconds later.
They also missed [TB5](../bugs/bug-TB5-late-record-overtakes-after-a-growth.md), and still would.

They missed [KN4f](../bugs/bug-KN4f-timers-in-processing-time.md) too, since no timer in processing time looked at a table or sent anything to a lookup. In `ALARMS_BEFORE_A_LOOKUP` a watchdog's timers do. Their records are dropped behind the lookup, and all others are judged as before.

### Wrong guesses
- JX5 did not show in 48 seeds. A stage with event time has every read deny a growth, so the bug needs a stream without. It also needs records in the first half second, so scripts are now dense around a growth.
- A topic that grew twice while no controller ran blocked the job. That was the check's operator, who named no numbers to `follow-input`, although the manual asks for them.
- A controller was taken to watch from two seconds after its start. It needs a leader's clock first, and an election after an outage of all controllers took over four. It now counts once a leader answers, or after 8 s.
- The raise of the level was taken to reach all nodes at once. A paused worker hears of it only when it wakes.
- With sound senders, a lookup in a gap was held to one second even if a node's clock was wrong. A job cannot tell its own clock's error from its senders', and allows for either.

A second reader accepted the last three changes. After them, a join was also allowed to count a held change by its timestamp if a node's clock has jumped, since the design keeps that rule for leaps.

Three later changes followed. [A second reader accepted](../runs/second-readings-of-the-order-tests.md) the first two, and the third has had none:
- **A raise counts from when the level is in force.** The status shows a level as soon as it is required. In seed 67 of 21eb6f1ce the workers were down, so the raise waited 17 s for their moves. The check held that backlog to level 3, and reported a miss by a sender that was 64 ms slow. The job was right.
- **An input that grows while no controller runs is in a gap.** The check took the workers for witnesses, by a status from before the outage. But a range stands still at a growth until a leader has logged it, and nobody watches the new partitions. One of 400 seeds of `LOOKUP_BY_A_TIMER` showed that.
- **A leap excuses only the joins that it can reach.** Some clock must have jumped between the event's arrival and its result, or a node must have started in that time after an earlier jump. With jumps alone, 7 of 40 seeds failed, and all passed once such starts counted: a node that starts brings its wrong clock, or goes a minute past a stored time.

## What it leaves out
- A stream with late records grows only once, after a quiet second and under a leader's eyes. Otherwise [nobody can know](../../docs/guarantees.md#what-the-job-cannot-know) which records came first.
- All senders learn of a growth at once. `LookupsAfterAGrowthTest` has one that does not.
- No window has early results. `BroadcastTimersTest` and `BroadcastTurnsTest` have those.
- Compaction and retention take only what the job has read. Every restore is from a stop, so nothing may repeat.
- No job has `idleAfter`, or a time to live in processing time. No call takes any time, so timers cannot starve events.
- In a gap, a slow sender is held to miss nothing only if its own key had shown an error of over 1.2 s. `BroadcastClocksTest` has the other cases.
- A window with updates ends its chain, and only its last value and revision are compared.
- Topics begin with one or two partitions.
