# PC6. A read by name counted expired entries towards its limit

**Fixed.** A short page, and an expired key shown as `next`.

## How it showed
Found in an outside test of d85756c7. A map had two expired entries that were not yet swept, and a live one. With `limit=1` the answer had no entry, and named the second expired one as `next`.

## Cause
`CellRange` counted a cell before it asked whether that had expired, to bound what a read loads.

## Fix
Only live cells count. The bound of 1 MiB, which now includes the names of expired cells, limits the work. Only there can a page be short, and its `next` be an expired key.

## Test
`ExpiredReadsTest`.

## Cost
A read may load up to 1 MiB of expired cells.
