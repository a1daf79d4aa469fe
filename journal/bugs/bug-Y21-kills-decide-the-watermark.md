# Y21. Two kills in one call changed which events were late

**Fixed.** Rank 1, wrong answer.

## How it showed
Found by a reviewer who attacked the fix of [A2](bug-A2-rejected-record-moves-watermark.md).
In the simulator two workers shared a partition, and both were killed while they ran the function on one record, to see whether it moves the watermark. The record was sound, and counted after a pause.
But the 20 events behind it, which it should have made late, counted too. The job was healthy.

## Cause
Two deaths in one call pause that call. If they came as a record's time was read, every range passed the record without its time, as it does after a hang.
That once took two kills inside a codec or a timestamp function. Since the fix of [A2](bug-A2-rejected-record-moves-watermark.md), all the workers of a partition run the job's function on the same record at once, so one power cut can do it.

## Fix
A range waits before a record whose time is only paused, and `status` names the record. It goes on without the time only if the record is skipped, has hung or has exhausted the heap.

It costs availability. The pause, which is 10 s at first, now stops the whole partition. So does a record that always ends its process for no known reason, until it is skipped. No format has changed.

## Test
`DeadlyDryCallsTest.killsOfBothWorkersInThatCallDoNotChangeWhichEventsAreLate` fails without the fix. `aCallThatAlwaysEndsItsProcessThereIsNamedAndCanBeSkipped` checks the message and the way out.
