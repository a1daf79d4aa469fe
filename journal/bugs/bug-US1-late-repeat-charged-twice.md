# US1. With a time to live in event time, a late event's repeat was charged twice

**Fixed.** Rank 2, wrong answer.

## How it showed
Found in an outside test of 9d552cb60. A job remembered ids for a day of event time, and allowed ten days of lateness. An event that was three days late came twice, and both copies were charged.
Behind a `keyBy`, the same input gave different bills from run to run. The job was healthy.

## Cause
The clean-up's timer was set for the end of the state's life. For a late write the watermark had passed that already, so the state was deleted before the next event. A call with the same time should have seen it (PR36).
A removal from a list had the same fault: it spared expired elements only for events that were not late.

## Fix
A clean-up now judges for the earliest call that can still come, which is the allowed lateness behind its own time (`Lease`). `Job` gives each stage that lateness: its input's, or the most of any sender's.
Calls and reads judge as before. Nothing stored changes, and a timer that an earlier build or an import has set finds nothing to delete yet, and sets the later one.

It costs space: expired state stays for the allowed lateness, and a scan passes over it. We did not refuse such jobs instead, since a right answer exists.

Without a late topic, a function gets events however late they are, and no finite delay serves them all. The rule is in [writing jobs](../../docs/writing-jobs.md): an event beyond the allowed lateness may find expired state deleted.

## Test
`TtlTest.aLateEventSeesWhatWasAliveAtItsTimeInAnyStage` and `aRemovalFromAListSparesWhatOnlyLateEventsSee` fail without the fix. The two tests beside them hold the time of the deletion, and the rule for later events.
