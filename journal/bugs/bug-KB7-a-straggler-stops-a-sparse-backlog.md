# KB7. One late record in a sparse backlog stops its partition

**Fixed.** It waits for `believe-time`, although every time is right. A worker that keeps up goes on.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Meters reported every 15 minutes, and one delivered its reading a period late while the worker was away.

## Cause
Each period is a leap of the watermark. `TimeLeaps.contradict` doubts a leap if more of the following records go back than follow it, and one against none is enough.

## Fix
One record that goes back no longer contradicts a leap, if Kafka's timestamp shows that it was sent after the leap's time had come. It is then late, as in a job that keeps up.

The finder proposed to ask only at a lead of 16. A short backfill with one wrong time would then lose its rest to the late topic, which `TimeLeapsTest` forbids. So two stragglers against no newer record are still a question. So is one whose time is its Kafka timestamp, since it looks just like a sound record behind a fast clock's.

## Test
`NeedlessQuestionsTest.alsoInABacklog`, and `TimeLeapsTest.oneRecordIsEnoughIfItWasSentBeforeTheLeapsTime` with a planted bug.
