# FY5. If the workers are upgraded before the controllers, a later change of a JSON key's bytes is not refused

**Fixed** at feature level 4. Keys that the change concerned began again with no state, and the job was healthy.

## How it showed
It was found in an outside test of 0b9c8f581, as a hole in the fix of [CT12](bug-CT12-an-upgrade-strands-keys.md). A job of 47b3386f1 got a new worker, and then a new controller, which is the reverse of the manual's order. A later upgrade escaped all text beyond ASCII. It was accepted, and 10 of 10 such keys counted from 1, in 2 of 2 runs.

## Cause
The old leader drops the prints of keys when it records a worker's code. The new one recorded code only when it put a worker to work.

## Fix
`AbridgedCode` asks each such worker for its code once the job has level 4, and logs the answer. That also restores whatever else the old leader skipped. Only the latest build to be put to work joins the writers: two builds that were let in unchecked may contradict each other, and no code could then be admitted.

We weighed vetting by the leader's own prints, which needs no message. Nothing shows that a controller has the workers' jars, and the knowledge would go with its next restart.

## Test
`DroppedKeyPrintsTest.alsoIfTheFirstWasAdmittedByALeaderThatKnewNoPrints`.
