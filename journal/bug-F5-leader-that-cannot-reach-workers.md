# F5. A leader that hears the workers but cannot reach them fences them all

**Open.** Rank 2, outage. If the leading controller hears the workers but its own packets do not reach them, it fences them one after another, and the job stops for as long as the cut lasts. Stop that controller, so that a standby takes over.

## How it showed
On real processes, the leader's packets to the workers' ports were dropped, and one of four workers was restarted. After 14 s every partition was silent, and `status` said
"4 workers are wanted and 0 are at work", though all four were running. The standby never took over. The job recovered when the cut was mended, and no answer was wrong.

## Cause
`FailureDetector.tick` suspects the controller itself only if it hears nobody. The fence for a worker that "does not hear the controller" has no such guard.

## Fix
Nothing has been tried yet. Fence for not hearing only while some other worker has lately shown that it hears this leader. If none has, stop appending to the control log, so that a standby takes over, and say so in `status`.

## Test
`SickMembersTest.aLeaderThatCannotReachItsWorkersLeavesThemAtWork`, in the simulator, is expected to fail. A minute after the cut no worker is left and results are missing. It also requires every result once the cut is mended.
