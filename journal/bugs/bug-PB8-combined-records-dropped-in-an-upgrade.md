# PB8. In a rolling upgrade that changed a window's size, new workers dropped what old ones had combined

**Fixed** for senders of this build. Loss.

## How it showed
Found in an outside test of d85756c7. A tumbling count went from 20 s to 10 s with `--abandon-state`, and one of two old workers was drained.
A later window got 50 events for each key. For 18 of the 29 keys that were with the new code, its count was 10 or 11.

## Cause
A partial aggregate of abandoned state is dropped, since it cannot be divided among other windows. Old senders went on making those from new events.

## Fix
When the first worker with such code is admitted, as a spare too, every assignment names the abandoned windows. Senders then pass those records on as they are.

What a sender combines before it hears, as a rule one message later, goes with the abandoned state. So do the events of keys whose window is still with
old code. A sender of d85756c7 never hears, so Tidewater itself must be upgraded before the window is.
To make this a change of the graph would end all three, but would refuse rolling upgrades that are right today.

## Test
`UpgradedWindowsTest.sendersStopCombiningForWindowsThatAnotherWorkerHasAbandoned`.

## Cost
`Assignment` gains field 180, which is empty outside such an upgrade. The upgrade sends one more assignment to each worker, 320 in the largest fleet, and
old workers send that window's records uncombined while it lasts. The number of output partitions does not matter.
