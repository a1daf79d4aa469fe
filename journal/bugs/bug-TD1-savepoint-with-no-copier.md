# TD1. `replace-journal --go-back` waited for ever for a savepoint whose worker had died

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of the fix of [TR1](bug-TR1-savepoint-holds-up-replace-journal.md), who had written none of the code. A worker died while a savepoint was being copied, and the journal was deleted before it was back.
After the remedy every range stayed down until the savepoint was deleted.

## Cause
TR1's fix spared a savepoint whose parts had no spans. But only a range's owner copies its part, and no worker is admitted without a journal. So each waited for the other.

## Fix
The remedy fails any savepoint that has a part left to copy. The operator must take it again.

## Test
`SavepointWithoutJournalTest.norDoesOneWhosePartsNoWorkerIsLeftToCopy` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case. The savepoint failed, and the job went on in 2 s.
