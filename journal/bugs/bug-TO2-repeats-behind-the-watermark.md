# TO2. After a remedy, a window blocked on every repeated record

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of the operators' remedies, who had written none of the code. On real processes, `replace-journal --go-back` made a first stage send up to 30 s of records again.
The window behind it had closed for their times, and refused each as a bad record. `skip-record` passed one, and the next blocked at once. The message blamed a timer that did not exist.

## Cause
`Route` takes any late record behind an internal topic for the work of a timer that was set in the past. A range that goes back takes its watermark with it, but a later stage's never falls.
`accept-loss` of a journal's tail and `resume-output --resend` repeat records in the same way.

## Fix
`skip-record --all-late` logs where the stage's topic ends (`InputState.lateEnds`). Before those offsets, every owner drops a record that the stage refuses and that is behind its watermark. The block's message, and those of `--go-back` and `accept-loss`, name that option.

Dropping them without an order was weighed, and is not always right. If a partition had gone idle, an event that should have gone to the late topic can be on time for the range that went back, and late only behind it.
A timer in the past would also lose its record in silence. So the job blocks first, and the order says what it gives up.

It costs a field in the control log and one in the order, which older builds skip. Repeated records for a window that is still open are counted twice, as the remedies say. Each stage needs its own order, and another if more repeats come after it.

## Test
`LateRepeatsTest.oneOrderPassesThemAllAndNoClosedWindowChanges` goes through a restart of all nodes. Its control shows that a plain skip leaves the job blocked. Another case has the repeats of `accept-loss`. Those of `--resend` were not staged.
The first reproduction was run again on real processes, with the new option. One order let all eleven windows come. The one that had been open counted 222 for 200.

## Attacked
A new tester, on real processes, passed all repeats with one order, across a restart of every node. Closed windows were unchanged, and the open one counted 222 for 200, as the remedy warns.
