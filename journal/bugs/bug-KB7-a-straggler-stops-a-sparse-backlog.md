# KB7. One late record in a sparse backlog stops its partition

**Open.** It waits for `believe-time`, although every time is right. A worker that keeps up goes on.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Meters reported every 15 minutes, and one delivered its reading a period late while the worker was away.

## Cause
Each period is a leap of the watermark. `TimeLeaps.contradict` doubts a leap if more of the following records go back than follow it, and one against none is enough.

## Test
`NeedlessQuestionsTest.alsoInABacklog` is expected to fail. It passes if the worker keeps up.

## A way around it
Follow the `believe-time` that `status` prints. It can cover every record of the stage.
