# CX3. After a change of the graph, a local cluster waited for a controller that had gone

**Fixed.** `tidewater upgrade` leaves no controller that knows the temporary one's address.

## How it showed
A tester saw a controller stay in `status` as "no answer" after a change of the graph. A controller that does not answer keeps the feature level from rising by itself.

## Cause
The upgrade restarts the cluster's own controllers while a temporary one leads, so it gives them that one's address. They kept it after it had been stopped.

## Fix
The upgrade restarts them once more, one at a time, when the temporary controller has gone.

**Cost.** A local change of the graph takes one more restart of each controller, while the job runs on. Other deployments are not affected.

## Test
`ChangingGraphIT.aChangeThatWasInterruptedIsFinishedByTheSameCommand` counts the controllers in the status, on real processes.
