# CK3. A node did not dial Kafka again after its clock was set back

**Fixed.** A node reconnects to a broker as soon as that is back, whatever its own clock has done meanwhile.

## How it showed
Found by reading, and shown on 3c65c5910. The broker was stopped, the nodes' clocks went back an hour, and the broker was started. No result came in the next 40 s.

## Cause
Kafka's `NetworkClient` waits between dials by the time that it is given, and it was given the time of day. So the wait grew by as much as the clock went back.

## Fix
It gets `SteadyTime`, which is monotonic. That also keeps a jump ahead from timing its requests out.

**Cost.** None.

## The other uses of the time of day
We read where the controller, the adapters and the node use it. [CK1](bug-CK1-expiry-goes-by-the-clock.md) and [CK2](bug-CK2-clock-ahead-undoes-a-rescale.md) were the others that ordered or timed something by it alone.

- Trims, tombstones and the checks of tails go by the brokers' time, or by the safer of the two clocks.
- A plan's age, the console's charts, latencies and the dates of remedies are only shown.
- A directory store sweeps uploads that seem abandoned. A clock that is ahead can fail a live one, which is then tried again.
- The reminder that a certificate expires can come late.

## Test
`ClockSetBackIT` fails without the fix. The first case, on real processes, now gives its result.
