# K17. A view that hangs lets a reader kill one worker with each read

**Open.** Rank 2, outage. If a job's view never returns for some key, each read of that key stops its worker for `call-timeout` and then ends it. Stop reading that key, or read its state by name, until the view is mended.

## How it showed
Three reads of one key ended a worker and both spares.

## Cause
A hang is logged by its record or timer, and a view has neither.

## Fix
Nothing has been tried. The hang could be logged by the key's hash and the build, and that read declined until the code changes.

## Test
`DeadlyCallsTest.aViewThatHangsCostsOneRestartHoweverOftenItIsRead` is expected to fail.
