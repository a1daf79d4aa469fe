# SX3. In a long backlog, later events cancel timers

**Open.** Wrong answer.

## How it showed
Found in an outside test of 47b3386f1. A job that was 90 s behind missed 24 to 83 silences.

## Cause
`SteppedTime` keeps 512 steps, and thins the oldest again and again.

## What would mend it
Take the past ends from the ticks. e726fbf4e does that and passes the test below. It is in the history but not in the tree, since nobody has tried it on real processes.

## Test
`TimersBeforeLaterEventsTest.inABacklogOfMinutes`, which is expected to fail.
