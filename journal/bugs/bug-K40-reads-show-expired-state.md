# K40. A read by key showed state that had expired

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading. An entry of a map or a list is deleted up to a lifetime after it has expired. The job no longer saw it, but its view and a read by name did.

## Cause
Reads had no clock.

## Fix
The owner judges a read by its processing time, or for a time to live in event time by the key's committed watermark. A view is given both in a `StateAt`, and a read by name leaves out the cells that have ended.

Cells that are left out still count towards a read's limit, so that one read loads no more than before. A page can therefore be short, or empty, and still name a next one.

An export still has such cells, each with its end, as it must hold the state exactly.

## Test
`ExpiredReadsTest`, for a view and a read by name in both kinds of time. It fails without the fix.

## Attacked
By reading only, which found no fault. In event time a read goes by the watermark and a call by its own timestamp, so within the lateness a read can still show what a newer event has found expired.

Later a view of a value, a list and a map was read in the simulator, in both kinds of time, as they expired and after a failover. It showed nothing that had ended.
