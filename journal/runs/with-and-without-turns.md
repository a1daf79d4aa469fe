# Rescales with and without turns

**The question.** Are [turns](../decisions/moves-in-turns.md) why a shrink [misses the 500 ms](../bugs/bug-K46-latency-not-shown-at-size.md), and is the promise kept less often without them?

`3c65c5910` has turns, and `1fa4a7434` differs only in having none. They ran in turn, three times each and with new seeds, on a 32-core virtual machine that ran nothing else.
Two clusters of the plain job ran side by side on 16 cores each, one with the public load and one with bills. Each worker had one core.

    ./tidewater bench moves --jar plain-job.jar --generator com.kestrel.metering.History --workers 5 --peak 8 --partitions 40 \
      --traffic zipf:0.5 --aged-days 0 --link 0 --steady 5s --control 8s --window 10s --tail 1s --bill 200 --set move-deadline=60s MORE

The figures are ms added to p99 in the worst second, in the order of the runs. Misses of the promise are bold.

## A shrink first
    --steps shrink,control,grow --warm-up 25s --cases public --meters 500000 --history 300 --rate 60000
    --steps shrink,control,grow --warm-up 25s --cases bills --meters 75000 --rate 50000

| | with turns | without |
| --- | --- | --- |
| public, no rescale | -3, 8, 5 | 6, 5, 8 |
| public, shrink | 140, 96, 62 | 152, 116, 120 |
| public, grow | 32, 21, 27 | 67, 34, 44 |
| bills, no rescale | 77, 24, 22 | 94, 20, 18 |
| bills, shrink | **580**, **527**, 212 | **553**, 448, 276 |
| bills, grow | 70, 113, 216 | 228, 224, 175 |

Every answer was right.

## A grow first, in two rounds
    --steps grow,shrink --rounds 2 --warm-up 20s --cases public --meters 750000 --history 120 --rate 75000
    --steps grow,shrink --rounds 2 --warm-up 20s --cases bills --meters 50000 --rate 50000

| | with turns | without |
| --- | --- | --- |
| public, first grow | **748**, 309, 395 | **823**, 444, **590** |
| public, first shrink | 65, 136, 176 | 225, 60, 230 |
| public, second grow | -36, -2, 33 | 50, 46, 36 |
| public, second shrink | -35, 24, 40 | 28, 18, 12 |
| bills, first grow | none, **661**, 191 | **966**, **519**, 268 |
| bills, first shrink | none, 201, **922** | **1,153**, 158, 340 |
| bills, second grow | none, 55, 110 | 192, 153, 162 |
| bills, second shrink | none, 69, 230 | 209, 123, 97 |

The first run of bills with turns was ended at our limit of 270 s, so it has no figures and its answers were not all checked. Every answer of the other runs was right.
In that first run the host withheld 57 processor-seconds, and the public load's steady p99 was 119 ms, against 53 to 66 in the others.

## What they show
- **Turns are not the cause.** The promise was missed in 5 of 32 rescales with them, and in 6 of 36 without. The two worst were without.
- **Turns did gain something.** By the medians a grow added 17 to 195 ms less with them. A shrink gained less, or nothing.
- Shares were carried after 2.5 to 3.2 s with turns, and after 0.15 to 0.45 s without.
- **Every miss was in a job's first grow or first shrink**, soon after its start from an import. In the second round nothing added over 230 ms.
  The first public grow had about 300,000 cache misses and took 6 cores, and the second under 35,000 and about 3 cores. Cold caches and cold code were not told apart.
- Two billing runs that missed logged a long wait while they fetched from old owners. The copy was at its floor, about 4.5 MiB/s. The engine's thread was never idle and ran for only 45% of the time.

These runs have far less than the 12 GiB a worker of [those on separate machines](hard-moves-on-separate-machines.md#ninth-run), where later rounds were the worse ones. They do not explain that.
