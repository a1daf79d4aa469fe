# OD1. `resume-output` also took in workers that were about to go on by themselves

**Fixed.** Rank 4, misleading remedy.

## How it showed
Found by the simulator: `LEDGER` seed 720 failed with "the broker knew the producer, but an operator had to order" a resumption. No result was lost or repeated.

## Cause
For up to a tick after an unclean election, workers report doubts that need only a lower floor. An order in that tick listed them among what it gave up.

## Fix
An order leaves those doubts to the leader. The seed still failed after that, because `ResumptionChecker` took the leader's own resumption for part of the order just before it. It now counts those that the order lists.

## Test
Seed 720 in `SimulationTest`. It needs an order within one tick of a report, so it may stop showing the case when the dice shift.
