# FC3. A leader that dies in a savepoint can stop a job for several timeouts

**Fixed.** It cost time, and nothing was lost. It came with [the common turn](../decisions/a-common-turn-before-a-cut.md), so it needs feature level 4 and a broadcast lookup behind a `keyBy`.

## How it showed
It was found in an outside test of 809701207. A job had seven stages, one controller and a `failure-timeout` of 3 s. The controller was killed 0.35 s into a savepoint, and no result came for 24.3 s.

## Cause
`CommonTurn.round` limited the sources for one timeout for each stage, and one more, so that the limit would outlast the whole cut.

## Fix
The limit lapses after one timeout, and the leader renews it four times in each, for at most as long as it used to last. A renewal is a request of its own, which cannot begin a limit, so a late one does no harm. We first meant to have each step of the cut renew it. But a step goes only to the owners of one stage, and may itself take a whole timeout.

It costs one small request to each worker for every savepoint, and more only if the cut is slow.

## Test
`SavepointAtACommonTurnTest.aLeaderThatDiesInTheCutStopsTheJobForOnlyOneTimeout`.
