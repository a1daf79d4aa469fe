# KN12. Some results depend on timing

**Open.** Timing can decide a window's kind of result, and the answers of `joinAsOf` on a table with a time field and `idleAfter`. An idle job's reads can show expired state for a minute.

## How it showed
Listed in an outside reading of d85756c7, and not reproduced since.

## Cause
A later stage's watermark depends on how its senders interleave, and an idle watermark on the time of day.

## What is left
No fix has been tried.

## Test
None yet.
