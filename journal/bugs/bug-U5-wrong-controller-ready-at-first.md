# U5. A controller with other code said that it was ready until it had read the control log

**Fixed.** Rank 3, outage.

## How it showed
Found by a reviewer who attacked the fixes of [C2](bug-C2-controller-with-other-code.md) and [C7](bug-C7-first-controllers-input.md).
Such a controller's `/v1/ready` answered 200 at first, and then 503. While Kafka was slow or away it stayed at 200, so a rolling restart could have gone on to replace every controller with the wrong code.

## Cause
The [fix for C2](bug-C2-controller-with-other-code.md) took a controller for ready until it was found unfit.

## Fix
It is not ready until it has been found fit. The cost is that a controller which starts while it cannot read the control log is not ready.

## Test
`OtherCodeIT.aControllerWithOtherCodeIsNeverReady` asks real processes from their start. It saw a 200 without the fix.

## Attacked
A controller whose Kafka was frozen from its start answered 503 until Kafka thawed.
