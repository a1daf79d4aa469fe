# Moves in turns

**Turns have been taken out**, since [they put off the switch of ownership](../bugs/bug-KN26-turns-put-off-the-switch.md) and [kept the 500 ms no more often](../runs/with-and-without-turns.md).
We had guessed that they harmed a shrink and gained nothing. Both guesses were wrong: they made a grow somewhat gentler. Keeping them for grows alone would still have broken PR10.

## The problem
On separate machines a grow of the plain job added 350 to 520 ms in its first seconds. A new owner began all five of its ranges at once. They shared the link for their
[briefs](first-seconds.md), so all five missed for the three seconds that those took, on code that was partly cold.

## Options
| | |
| --- | --- |
| Several plans, a second apart | Status and reads need no change. But a leader that fails in between leaves the fleet uneven, and in a shrink the planner would at once repair the ranges of released workers. |
| One plan, which the controller tells of bit by bit | Assignments are ordered by the control log's version, so each turn would need a record there. |
| **One plan, and each old owner is told how long to work on** | Nothing is logged, and turns come with no controller. Reads must be routed to the old owner meanwhile. |

`TurnSchedule` gives each partition the turn in which its new owner, and then its old owner, has least to do.

## Turns alone gained nothing
We expected the new owner to be the limit. But profiles from separate machines showed that **the old owners fell behind first**, and with turns they keep their load for longer.
Making briefs took a quarter of such a loop, since each key was opened into page objects. `FlatBriefs` ([since replaced](shards.md)) now packs a brief from the flat array, in 0.6 µs a key where it took 2.7.
Those are the best of 300 passes over 2,000 keys on one thread; a second pair of processes gave 1.6 and 3.5.

    ./tidewater bench moves-small --jar plain-job.jar --generator com.kestrel.metering.History --cases public --steps grow \
      --workers 1 --peak 2 --partitions 8 --meters 130000 --history 700 --aged-days 0 --rate 12000 --link 0 --worker-heap 1500m --longest-move 10s

Each figure is one run, with one core a worker and a profiler, on a machine whose load was 80 to 140. Every answer was right.

| | worst second's p99, ms: 160,000 meters at 16,000/s | 130,000 at 12,000/s | first touches there | shares carried, s |
| --- | --- | ---: | ---: | ---: |
| before | 1,062 and 2,306, with move deadlines of 40 and 25 s | 2,206 | 13,739 | 0.3 |
| turns | 2,937; and 611 when they were called off after 1.2 s | | | 2.8 |
| turns and cheap briefs | | 433 | 6,550 | 2.9 |

## What is left
- A new owner's optimizing compiler takes a quarter of a core or more for six seconds. Its longest tasks are the Kafka adapter's writes and reads, which a spare may not run.
  Only six optimized methods were thrown away, so the drill's code does survive.
- Its collections take 40 to 70 ms on one core while briefs come in, since each copies 12 MB of them.
