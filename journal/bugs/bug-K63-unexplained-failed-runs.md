# K63. Failed fault runs that have no explanation

**Open.** Rank check, weak check. Twelve runs of `tidewater chaos --job shop` caught up too late or did not level off, though none gave a wrong answer. The latest was [in CI](#in-ci). The last four were short of processor time, and the records of most others are gone. Leave a job with several stages cores to spare, and watch the size of its store.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.

- At `40240f7`, [the store's files had not levelled off](../runs/shop-failures.md) (P7) in seed 6.
- At `c7c3d43`, [378 results were late](../runs/shop-failures.md) in seed 5.
- [Seed 784039](../decisions/warm-up-on-real-input.md) caught up too late.
- At `6bfbb9f`, seeds 7310001 (`--operations`) and 7310003 (`--disasters --tls`) had not caught up 120 s after a storm of four minutes. Both were working through a backlog, on four cores, and caught up with every answer right once the load had stopped.

At `9d58f61`, seeds 9401 and 9404 of the shop job [failed P5 and P7](../runs/promise-checks.md#runs-of-tidewater-chaos) on crowded cores. Their stores were too large at rest, which the fix of K20 may have mended. Both were [run again](../runs/promise-checks.md#runs-of-tidewater-chaos) after it, on three crowded cores, and P7 held in both. Seed 9401 still failed P5, and seed 9404 was late in the drill with a slow follower. Both [were traced](#the-two-runs-whose-records-were-kept).

`WarmUpTest.inputThatComesLateReachesEveryStageAndItsTimersButNoService` timed out three times at a load average of about 200. Its sample is drilled only once, at a low priority, and that drill ended after 20 s although the test waited two minutes.
A busy loop on the test's core for its first 45 s makes it fail. It passes under that loop now that its drill may last as long as it waits. On one core that is never free it still fails.

[The long runs](../runs/long-runs.md) also have a store that was still growing by 21%, and four reads of runs that were missing.

## Cause
For the older runs it is not known. A failure of P7 like the first has since been traced to [E1](bug-E1-no-collection-while-a-savepoint-waits.md), but the first's record is gone. In seed 7310003 the cores were 98 to 100% busy throughout, so that one was probably short of processor time. A seed fixes the order of faults but not their timing, and the records were not kept.

### The two runs whose records were kept
They were made before runs recorded how busy their cores were.

**Starvation very likely explains seed 9401.** In about 150 s after its storm the workers logged 122 stalls of their event loops, of 48 s in all, and two were fenced for silence with no fault under way.
The storm ended with every worker fenced and a broker just restarted, and no range had an owner for the first 30 s of the wait. Then the ledger got 350 to 560 results a second, with no gap, and from 70 s on `status` named no problem.
The last stages were still behind at the limit, and did ten times as much a second once the load had stopped. Nothing was stuck.

**It does not explain seed 9404.** Its workers logged three stalls in the drill, of 0.8 s in all. One of them published almost nothing for over a minute, which is [E20](bug-E20-silence-when-commits-slow-down.md).
After that, two outputs took only small batches, about one in five seconds. The 378 late results of seed 5 may have had the same cause.

### Two runs that were watched
[Seeds 7201 and 7307](../runs/fifth-reading-after-f82a90be.md#failed-runs) missed P5 on four cores, which were 99% busy with the run itself. In both, the storm ended with every node restarted, and left the job with two workers.
Their engine threads were then never idle, and yet ran for only about a fifth of the time. After their first seconds they waited for no old owner and no store. Nothing was stuck.
Linux's counters for each thread show where the cores went in seed 7201:

| | cores |
| --- | ---: |
| three brokers | 1.3 |
| the checker and its S3 server | 0.5 |
| three controllers | 0.45 |
| the spares' warm-ups | 0.3 |
| the engine threads of all six workers | 0.45 |
| their other threads | 1.0 |

So the threads that end a backlog got about a tenth of the machine. Each was slow too, since `chaos` gives it only the first-tier compiler and a cache of 1 MiB. Lowering the rate hardly helps, since marks and commits cost the same at any rate.
In a run of the outside check, three quarters of the batches between stages held only marks. The proof would be the same seeds on more cores, which [only one of them has had](#on-eight-cores).

**A restored job that missed its three minutes** in the outside check, with seed 880301 on `f82a90be`, was probably the same. It must replay all the input since a random savepoint, and that run had 523,843 events.
Other runs filled its cores, and at the 1,500 events a second that it made, three minutes are enough for 270,000. Its record is gone. The restored jobs of seeds 7313 and 7401 came to rest in 6 and 14 s, but had at most a ninth as much to replay.

### On eight cores
Seed 8001 of [the release checks of 0.2](../runs/promise-checks.md#the-release-checks-of-02), with `--operations --rate 300`, missed P5 on eight cores of its own. So eight do not end these failures. 26,263 results had not come after 120 s, and the cores were 98% busy with the run during that wait.

Its storm killed every node three times, so the job processed almost nothing for two minutes while the input went on. Of the 120 s, 16 went until the first plan, and 23 until the last blocked output was resumed.
Three workers then gave the ledger 400 to 830 results a second, with no gap, while 150 orders a second came in. The outputs `latest` and `pairs` trailed, and got most of their results in the 23 s after the limit, when the load had stopped.
Nothing was stuck, and every answer was right. The three spares warmed up for 80 s of the wait. Their share of the cores was not measured.

The shop job's runs with `--disasters` and with `--tls` passed on eight cores, with new seeds. Seed 7307 passed on eight too, and caught up 10 s after its storm. That supports starvation as its cause, though the build had changed as well. Seed 7201 has not been run on more cores.

### On two cores
The README's two commands were run from a fresh clone of `2c11d9d9`, on two cores of a machine whose other cores were full. The demo passed in under three minutes, with the build.
Of the 77 groups of tests, 75 had ended after 82 minutes, and the run was then stopped in the two long searches of seeds. One test **failed**: the shop run of `ChaosIT` missed P5, with 3,214 results not come 120 s after its storm.
Starvation very likely explains that. The cores were 100% busy with the run, and 42 of the 120 s had gone before a restarted controller led. The results came later, and every answer was right.

### In CI
The shop run of `ChaosIT` missed P5 in a full CI run of 4d68e1e61, with 1,930 results not come after 120 s. Every answer was right. That machine took 42 minutes for tests that take about 25 elsewhere. We ran the same command by hand, while the host withheld up to 29% of the cores:

| cores | 4d68e1e61, s until caught up | 9d552cb60 |
| --- | --- | --- |
| 2 | missed twice, with 33,510 and 36,737 results to come | missed twice, with 37,956 and 57,557 |
| 4 | missed, with 4,777 | 91 |
| 8 | 53 and 33 | not run |

The run with four cores ended its storm with one worker, and the old build's with more, so that pair does not compare the builds. Both used the same 3.1 cores. With eight, the run took 5.5: the brokers 2.1, the workers 2.1 and the checker 1.0.
An engine thread that was never idle ran for 0.2 to 0.3 of the time, and waited for a core for 0.4 to 0.6. Its profile was flat. So it is starved, and waits for nothing else.

Our first guess was wrong. Workers stood for seconds in the loading of classes, which looked like a lock held by a warm-up of low priority. But the stacks were all over the place, and safepoints took under 7% of the time.

The suite had run the simulator's searches on all 32 cores beside this test, under `nice`. That does not help on a host that withholds more from a busy guest. It now starts the searches when the chaos tests have ended. The tests' limits, loads and seeds are unchanged. The product still needs that much processor time for a small job of eight stages, mostly in the brokers.

## Fix
Every run of `tidewater chaos` now records each second how busy its cores were, and how much of that was its own work. The verdict gives both for the whole run, and for the wait of each goal that was missed.
A run that fails keeps its directory, and so does a test of `ChaosIT`. So the next such failure can be told from a starved run. The old ones cannot, since their records are gone.

The trap `frozen-through-replace` missed with seeds 9203 and 9325, because it waited for the job's commits to bring one partition of the new journal to one offset. It now pads that partition itself.

The shop job has yet to run for an hour on idle cores, which would judge P7.

## Test
`LoadSummaryTest` checks what the verdict says. No test shows the failures, since none of them can be repeated at will.
