# A9. An upgrade that wrote a join from its other side was accepted, and read stored orders as payments

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
`orders.intervalJoin("paid", payments, ...)` became `payments.intervalJoin("paid", orders, ...)`. A real pair was never made, and somebody who had paid nothing was joined with his own earlier order.

## Cause
A join's state and records know their side only by its position, and the schema did not say which stage fed which.

## Fix
The codec of a join's internal topic names the stages on each side, the schema keeps that as `sides`, and it is compared with the wiring. This costs one more field in stored schemas.

State of an earlier build has no `sides`. There, and where both sides come from one stage, a swap is refused only if the sides differ in [their fields](bug-K9-renamed-field.md) or formats.
Two branches of one stage with one type differ only in the job's logic, which an upgrade may change.

## Test
`PipelineTest.anUpgradeThatSwapsTheSidesOfAJoinIsRefused` swaps two sides of strings, and fails without the fix. Run again on real processes, the upgrade was refused, and only the real pair was made.

## Attacked
Three joins of the earlier build, which have no `sides`, were carried on from a savepoint and after a kill, and none was refused or gave a wrong pair.
A swap in a start from such a savepoint remains open as [U4](bug-U4-code-that-described-no-fields.md).
