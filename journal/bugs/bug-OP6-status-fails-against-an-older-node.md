# OP6. This build's `status` fails against a node of 9d552cb60

**Fixed.** So does `rescale --wait`, and `savepoint export --stage` gives every stage.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The first two exited with 1, saying that `ranges_lacking_working_set` was missing. The export exited with 0.

## Cause
`WorkerCounters` has gained fields that are not optional. The old node ignores the parameter `stage`, and the command does not check that it got an excerpt.

## Fix
The two newer counters are optional in the status. `savepoint export --stage` refuses an answer that is a whole savepoint.

## Test
`WorkerCountersTest.soAreThoseOfABuildThatHadFewer`, and `RemoteExcerptTest`.
