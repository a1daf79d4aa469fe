# C14. After `reset-input` on a re-created topic, the load policy sees no load

**Open.** Rank 3, broken promise. With `--autoscale`, a job whose input was created again sees no arrivals until the new topic has passed the old one's offsets, and so shrinks under full load. Restart the leading controller after `reset-input`.

## How it showed
A unit test of the counter shows it. The effect on the job was only read: after 20 calm minutes `LoadPolicy` would shrink it to its least size, and grow it only by its backlog.

## Cause
`Arrivals.observe` keeps the highest end that it has seen for each partition, until the leader changes.

## Fix
Nothing has been tried yet. Forget a partition's end when its input is reset.

## Test
`LoadPolicyTest.countsArrivalsAgainAfterTheInputWasCreatedAgain` is expected to fail: it counts 0 arrivals of 50,000. A fix that has the controller tell `Arrivals` of the reset must add that call to the test.
