# OS3. Ticks that cannot be read are a gap, and nothing reports it

**Open.** A backlog gets later rows while `status` says healthy.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. The job's user had the right to write the topic of ticks, but not to read it. One sender was 3 s slow. After a restart, 63 of the sound sender's 74 waiting events got rows from up to 3.4 s later.

## Cause
`TickPages.giveUp` ends the wait for ticks after 12 s, and only logs it. The ticks exist, so the backlog could wait for them. `TickWriter.readLast` takes the denial for an empty topic, and the probe needs only the right to describe.

## Test
`GapsInTheTicksTest.alsoIfTheTicksCannotBeReadForAMinute` is expected to fail. `windowsHaveTheirPricesIfKafkaIsNear` is the same with readable ticks.

## A way around it
Run `tidewater check` after a change of ACLs. It notes the missing right.
