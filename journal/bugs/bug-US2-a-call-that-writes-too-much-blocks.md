# US2. A call that writes and emits over 8 MiB blocks its range

**Open.** The only remedy without new code is `skip-record`, which loses the event.

## How it showed
It was found in an outside test of 9d552cb60, on real processes. In a join by foreign key that was written by hand, one change of a price had to reach 500,000 subscriptions. The built-in join now spreads such a change over many calls, but a job's own function still cannot exceed the limit.

## Cause
All that a call writes and emits goes into one commit, and is held in memory until then.

## Test
`NeedlessQuestionsTest.orTen` is expected to fail, and passes with 4 MB.

## A way around it
Do a part of the work in each call, and set a timer for the rest. For a foreign key, use `Table.join`.
