# OS3. Ticks that cannot be read are a gap, and nothing reports it

**Fixed.** A backlog got later rows while `status` said healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The job's user had the right to write the topic of ticks, but not to read it. One sender was 3 s slow. After a restart, 63 of the sound sender's 74 waiting events got rows from up to 3.4 s later.

## Cause
`TickPages.giveUp` ends the wait for ticks after 12 s, and only logs it. The ticks exist, so the backlog could wait for them. `TickWriter.readLast` takes the denial for an empty topic, and the probe needs only the right to describe.

## Fix
The 12 s are gone. A range waits for ticks that exist, whether their partition is offline or the right to read it is missing, and `status` reports `ticks-unread`. A topic that is missing, or that the job may not even describe, has no ticks, so that is a gap at once.
It costs availability: a backlog now stands still while the one partition of the ticks is offline. A range that keeps up reads no ticks.

## Test
`GapsInTheTicksTest.alsoIfTheTicksCannotBeReadForAMinute`, `SlowKafkaTicksTest.norIfTheTicksMayNotBeReadForAMinute` and `TicksTest.aBacklogWhoseTicksAreOfflineWaitsAndSaysSo`. The last replaces a test that required the job to go on.
