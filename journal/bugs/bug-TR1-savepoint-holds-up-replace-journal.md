# TR1. `replace-journal` waited for ever for a savepoint that needed the lost journal

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester who checked a record of clients' requests against the promises, and had written none of the code. With seed 10115 the journal was deleted while a savepoint had copied 12 of its 13 parts.
After `replace-journal` every range stayed down for the three minutes that the check waits. `status` said that it waited for the savepoint, and the savepoint named no problem.

## Cause
The remedy failed only a savepoint that had no cut yet. A part that has yet to be copied may have spans, and those could be read only from the old journal.

## Fix
The remedy now also fails a savepoint that has yet to copy a part with spans. That includes one that a worker could still have finished from its memory, so the operator may have to take it again.

## Test
`SavepointWithoutJournalTest.norDoesOneWhosePartsAreStillInTheOldJournal` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case with seed 10301, and the job went on. A savepoint with no worker to copy it still held the remedy up, which is [TD1](bug-TD1-savepoint-with-no-copier.md).
