# FL20. After a restart of thousands of workers, the controllers depose each other

**Fixed.** Results did not resume. No answer was wrong.

## How it showed
In an outside test of 9d552cb60, which charged simulated controllers their processor time. After a restart of 2,000 workers the lead changed five times in 60 s. After the loss of a zone it changed once more than it had to.

## Cause
The leader walked the whole fleet for each join, disconnect, failed checkup and ended term. A waiting worker asks to join four times a second, so the work grew with the square of the fleet.
The leader's sign of life is a timer, which runs behind the messages that wait. Its standby took over, and met the same messages.

## Fix
Members are indexed by id, address, build and codec examples. Checkups are sorted once a tick, and the end of a term sees only to that term's epochs.
See [the leader of thousands](../decisions/the-leader-of-thousands.md).

## Test
`./tidewater simulate --fleet 2500 --charge`, whose column `claims` shows each change of leader. It goes by processor time, so it is not among the tests.
