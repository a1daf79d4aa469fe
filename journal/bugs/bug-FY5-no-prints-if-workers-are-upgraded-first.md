# FY5. If the workers are upgraded before the controllers, a later change of a JSON key's bytes is not refused

**Open.** Keys that the change concerns begin again with no state, and the job is healthy.

## How it showed
It was found in an outside test of 0b9c8f581, as a hole in the fix of [CT12](bug-CT12-an-upgrade-strands-keys.md). A job of 47b3386f1 got a new worker, and then a new controller, which is the reverse of the manual's order. A later upgrade escaped all text beyond ASCII. It was accepted, and 10 of 10 such keys counted from 1, in 2 of 2 runs.

## Cause
The old leader drops the prints of keys when it records a worker's code. The new one records code only when it puts a worker to work. A cure would have it record the prints of workers that are at work already. That takes a new request and a new record in the control log, so it could begin only at level 4. It was not built.

## Test
`DroppedKeyPrintsTest.alsoIfTheFirstWasAdmittedByALeaderThatKnewNoPrints` is expected to fail. It passes if that leader keeps the prints.

## A way around it
Upgrade the controllers first. If you did not, replace one worker before you change a key's settings.
