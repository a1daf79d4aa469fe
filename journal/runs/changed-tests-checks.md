# Changed tests: the checks themselves

## The rule that excuses exit code 1
The promises' `Judge` excuses a worker that exits with 1 if its code is not the cluster's, and the log of that life says that the job refused it. Somebody who did not write the rule has read it, and has run the trial `upgrade` with it (seed 9602).

**It is sound, and as strict as it says.** It cannot apply to a controller, to another exit code, to a worker with the wanted code, or outside that trial, since only there do versions differ. An earlier life's words do not count, and a log that cannot be read excuses nothing.
The wanted version changes before any new worker is admitted, but no old worker starts between the two, so a refusal that came too early would not be excused by chance.

The run had 13 such exits. One was of the code that renames a field, and 12 were of old code after the new field had been stored. Each log named the right field. One old worker that had been admitted was released instead, as the docs say.

The rule does not look at the reason for a refusal. Nor would it notice a worker that had been admitted and then exited as refused, where it should exit with 0. Neither could hide a wrong answer.

## Changed for K60, K63, K67 and K68
This is what their author said. [A second reader](#the-second-reading) found two of them weaker in one case each.

| change | why it is no weaker |
| --- | --- |
| `RequestChecker`, `ExactlyOnceChecker` and `OwnershipChecker` [excuse less](../bugs/bug-K67-checkers-that-excuse-too-much.md). | Each new excuse lies within an old one, but for this: a call that blocks its range with no exception, such as a bad record with nowhere to go, may now repeat its own key's requests, as `CallWindow` says that it does. |
| `BalanceTest.assertRescaledWell` takes the wider limit from its table. | It used to allow it whenever the planner missed the limit on reads. |
| The trap `frozen-through-replace` pads the journal, and loads the job for at most 30 s first. | It used to wait up to 400 s for commits to reach the offset, and missed in two runs of six. The worker still wakes with the journal ending just where it expects, and a miss is still reported. |
| Brokers in a run with operations look for expired producers every second. | Only `compacted-and-forgotten` lowers the expiry from a day. |
| `--operations` goes with `--disasters`, without the three losses of output. | That pair used to be refused. |

## The second reading
Somebody who wrote none of those changes read them against `8f8842b8`. The two tightenings below are that reader's own, and each only adds the old condition to the new one.

| change | verdict |
| --- | --- |
| `RequestChecker` | **It was weaker in one way, and is tightened.** The engine's word that a call began again was enough, so a bug that restarted a healthy call would have passed. That word now only names the key, and the excuse needs the exception or the early retry, as it used to. `aCallThatBeginsAgainWithoutHavingFailedIsNotExcused` tests it. What a release excuses lies within the old excuse. |
| `BalanceTest.assertRescaledWell` | **It was weaker in one row, and is tightened.** In the row that may be read 2.1 times, a plan that met the limit of 1.5 got the wider band too. It now needs both the row and the miss. The other rows were as strict as before. |
| `ExactlyOnceChecker` | Stricter: it only adds a condition to the excuse. A later allowance no longer covers all that an earlier one does, so spending the oldest first could raise a false alarm, but cannot hide a repeat. The reader added one more condition, [the producer](../bugs/bug-K67-checkers-that-excuse-too-much.md). |
| `OwnershipChecker` | Stricter. Its limit is the old one when the journal is not waived, and never higher when it is. |
| `frozen-through-replace` | As strict in what it demands, and a miss still fails the run. It is a milder case when nobody uses the padded partition, but such a run used to give no verdict at all. No build has ever failed this trap, so nobody has seen that it can catch its bug. |
| `shifted-clock.c` | As strict. The time of day is shifted as before, and the second shift is zero outside `suspension`, where both additions then do nothing. |
| the brokers' check for expired producers | As strict. It changes how soon a producer is forgotten once it has expired, and no checker's excuse. |
| `--operations` with `--disasters` | No run that used to be possible has changed, and naming one of the three losses is still refused. |

## Changed after that reading
This is what their author said. [The third reading](#the-third-reading) covers both.

| change | why it is no weaker |
| --- | --- |
| The trial `clocks` lets a broker refuse the check's events for their stamps, while its clock is over two minutes behind and for 3 s after. | The fault is the same. Such a refusal used to leave the run with no verdict, and any other failure to send still does. A refused event is in no log of the judge's, so a result of it breaks a promise. |
| The check [spreads the partitions' leaders](../bugs/bug-E21-one-broker-led-everything.md) before its load. | It judges as before, and a fault of any broker now hits leaders. |

## The third reading
Somebody who wrote none of these changes read each, with its history since `8f8842b8`. No test was run for this.

| change | verdict |
| --- | --- |
| `WarmUpTest`'s longer drill | **Sound, but looser in time.** The drill may last two minutes in place of 20 s, which is as long as the test always said that it would wait. Its job, input and assertions are the same, and no promise rests on the 20 s. The other cases keep the short drill. |
| `Trials.promote` | As strict. It accepts the refusal of a drain only for a worker with other code, and the drain must then work with a second one. That one is killed, so the first still dies alone. It does not demand the refusal, which `UpgradeFailoverTest` does. |
| the spread of the leaders | Stricter in its faults, and a failure to spread is an error of the check. **It has one blind spot:** each partition that it moves gets three replicas, so it would partly mend a topic that the job had created with fewer. Partitions that are added later are not spread. |
| the refusals in `clocks` | As strict. It takes only Kafka's message about a stamp, while a broker is 600 s behind and for 3 s after. An event that was written, and refused on a retry, would raise a false alarm, and could not hide one. |
| the tightening of `RequestChecker` | Stricter. Each excuse needs an exception or an early retry, and covers one key. The engine names the key right after it says that it retries early, so that flag cannot excuse a later call. |
| the tightening of `ExactlyOnceChecker` | Stricter: it adds a condition to the excuse. A caller that names no producer is judged as before. |
| the tightening of `BalanceTest` | Stricter: it adds a condition to the wider band. |
| `LoneCopyIT`'s case of I10 | **Stricter, but another case.** It may no longer fail, and has a stranger's batch and a control. It takes its receipts from a real search, where it used to make one with no batch. So a crash before the first survey of an earlier build's receipt, which [I10](../bugs/bug-I10-lost-output-tail-on-kafka-3-9.md) cannot see, has no test now. |
| `UnseenRestartTest` | As strict. Its comparison leaves out only the new field `visit`, and its broker now tells a lost receipt by its batch, which the later receipt does not share. The rest is new cases. |
| `SavepointsIT`'s interrupted upgrade | Stricter in what it asserts: all as before, and exactly one complete savepoint. A kill that comes late would test less. No test now runs a one-way `upgrade` of the shop job without an interruption. |
| `UpgradeFailoverTest.aLoneWorkerWithTheNewCodeIsGivenNothingSoItsDeathStrandsNothing` | **Weaker, and rightly.** The half that went required a job to stay one worker short, which [broke PR54](../bugs/bug-X21-lone-new-worker-is-never-used.md), and two new cases require the opposite. If an old worker dies and then the only new one, ranges wait again. That is [K36](../bugs/bug-K36-one-way-upgrades.md), which is open. |
| `SilentMistakesTest` | Stricter. It has only gained cases, and no assertion has changed. |
| the planted bug `send-on-a-search-alone`, which now names `ExactlyOnceChecker` | **As strict, but harder to find.** The patch, the job and the 2,000 seeds are the same, and the seed must still pass without the bug. CI on `5a70842a` failed on it, since `OrderChecker` missed it after [E20](../bugs/bug-E20-silence-when-commits-slow-down.md). In that run it made a result come twice in at least five seeds, the first of them 417. Two other planted bugs still need `OrderChecker`. |
| the planted bug `search-from-the-latest-floor`, with a new anchor | As strict. The same CI run failed on it, since its text occurred twice after E20. It makes the same assignment one statement earlier, and nothing between reads the floor. |
