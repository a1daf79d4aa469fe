# PB13. A forced skip of a timer that had gone kept every change of the graph from beginning

**Fixed.** A hang.

## How it showed
Found in an outside test of d85756c7. `skip-record --force --timer` was run twice. A later `upgrade` waited for ever for the second order. A mistyped hash did the same.

## Cause
Only a worker that meets the timer spends the order, and `GraphDrainer` waited for all orders.

## Fix
The repeat is refused, unless a range is blocked on that timer again. A change of the graph does not wait for a forced skip of a timer, and an order
is spent when its stage is dropped.

## Test
`SkipsInOperatorsTest.aForcedSkipOfATimerIsNotTakenTwice`. The mistyped hash was tried only on real processes.

## Cost
An order with a mistyped hash still stands, so workers go on comparing each call with it.
