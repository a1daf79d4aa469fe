# TE6. One early timer kept a value from expiring for a whole backfill

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the fix of [TC5](bug-TC5-state-expires-before-the-first-watermark.md), who had written none of the code. Before the first watermark a processing-time timer wrote a value that lives for an hour of event time.
An event that was ten hours old overwrote it, and events of hours later still read that. No release had this bug.

## Cause
A value's life counts from its latest write, since events may be out of order. That fix had made the timer's write count as one of today.

## Fix
Such a write still lives from the timer's time, but keeps the start of the value before it, or none. So the next event's write counts from events alone. No format changes.

## Test
`TimerBeforeWatermarkTest.whatAnOldEventThenWritesLivesFromThatEventsTime` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held.
