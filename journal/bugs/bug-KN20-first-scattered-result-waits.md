# KN20. With no controller and no store, an output's first result under another key waits

**Open.** With no controller and no store, an output's first result under another key than its event's waits until one of them is back.

## How it showed
Listed in an outside reading of d85756c7. f82a90be did not wait.

## Cause
A term may publish outside its scope only once the control log or the store has a note of that.

## What is left
No fix has been built. The note must outlast a loss of the worker's journal, so it cannot go there, and publishing without it could repeat a result.
The worker could append it to the control log. A leader that is merely cut off from that worker would then have to read its own log before each failover, and must not trim it meanwhile.

## Test
`OutputScopeTest.theFirstResultForAnotherPartitionNeedsNeitherAControllerNorTheStore` is expected to fail. `withNoStoreEitherItWaitsAndSoIsNotRepeated` shows what the wait protects.
