# F5. A leader that hears the workers but cannot reach them fences them all

**Fixed.** Rank 2, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested gray failures, backlogs and long fault runs.
On real processes, the leader's packets to the workers' ports were dropped, and one of four workers was restarted. After 14 s every partition was silent, and `status` said
"4 workers are wanted and 0 are at work", though all four were running. The standby never took over. The job recovered when the cut was mended, and no answer was wrong.

## Cause
`FailureDetector.tick` suspects the controller itself only if it hears nobody. The fence for a worker that "does not hear the controller" has no such guard.

## Fix
A heartbeat says whether its worker has had no answer for two failure timeouts. The leader fences a worker for not hearing it only while another worker does hear it: at once if at least half do, and otherwise after twenty timeouts.
`status` says how many do not hear it.

The standby decides on the takeover, since only it can tell whether that would help (`UnansweredWorkers`). It calls the workers that complain, and those who ask in vain to join. It claims the log when, for six timeouts, those that answer it outnumber the rest.
That also covers a leader that is cut off in both directions. If no controller reaches the workers, nobody claims. A slow control log, which also leaves workers unanswered, starts the wait afresh.
Each such claim doubles that controller's next wait, until two calm hours have passed.

It adds a flag to the heartbeat. A worker of an older build counts as one that hears, so the old behaviour lasts until the workers are upgraded. If a partition leaves the leader with the smaller half of the workers, the job now fails over a second time, to the larger half.
With one controller, ranges whose owner dies during such a cut wait until it is mended.

## Test
In `SickMembersTest`, `aLeaderThatCannotReachItsWorkersLeavesThemAtWork` was an expected failure before the fix. Four more tests cover a cut in both directions, workers that are all restarted during the cut, a cut of every controller, and a single deaf worker.
On real processes, the first reproduction now has one fence, of the worker that was restarted. The standby took over 14 s after the cut began, and every partition gave results again.

## Attacked
A cut into equal halves leaves the lead where it is, and the job goes on (`aCutIntoEqualHalvesLeavesTheLeadWhereItIs`). If the workers on the leader's side then died, the standby could wait for ever: [Y2](bug-Y2-leader-alone-with-dead-workers.md).
A simulated fleet of 1,000 workers grew, shrank and lost workers with no healthy one fenced.
