# Changed tests: the checks themselves

## The rule that excuses exit code 1
The promises' `Judge` excuses a worker that exits with 1 if its code is not the cluster's, and the log of that life says that the job refused it. Somebody who did not write the rule has read it, and has run the trial `upgrade` with it (seed 9602).

**It is sound, and as strict as it says.** It cannot apply to a controller, to another exit code, to a worker with the wanted code, or outside that trial, since only there do versions differ. An earlier life's words do not count, and a log that cannot be read excuses nothing.
The wanted version changes before any new worker is admitted, but no old worker starts between the two, so a refusal that came too early would not be excused by chance.

The run had 13 such exits. One was of the code that renames a field, and 12 were of old code after the new field had been stored. Each log named the right field. One old worker that had been admitted was released instead, as the docs say.

The rule does not look at the reason for a refusal. Nor would it notice a worker that had been admitted and then exited as refused, where it should exit with 0. Neither could hide a wrong answer.

## Changed for K60, K63, K67 and K68
These have had no second reader yet.

| change | why it is no weaker |
| --- | --- |
| `RequestChecker`, `ExactlyOnceChecker` and `OwnershipChecker` [excuse less](bug-K67-checkers-that-excuse-too-much.md). | Each new excuse lies within an old one, but for this: a call that blocks its range with no exception, such as a bad record with nowhere to go, may now repeat its own key's requests, as `CallWindow` says that it does. |
| `BalanceTest.assertRescaledWell` takes the wider limit from its table. | It used to allow it whenever the planner missed the limit on reads. |
| The trap `frozen-through-replace` pads the journal, and loads the job for at most 30 s first. | It used to wait up to 400 s for commits to reach the offset, and missed in two runs of six. The worker still wakes with the journal ending just where it expects, and a miss is still reported. |
| Brokers in a run with operations look for expired producers every second. | Only `compacted-and-forgotten` lowers the expiry from a day. |
| `--operations` goes with `--disasters`, without the three losses of output. | That pair used to be refused. |
