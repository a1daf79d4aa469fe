# CI2. A controller that had stood still blamed the network

**Fixed.** Found in an outside test of 47b3386f1.

## How it showed
For a third of a second after every pause of 4 s, `status` said that the workers do not hear the leader, and advised checking the network. That could fail `BlockedJobIT`.

## Cause
A heartbeat says whether its worker has gone unanswered. Those that had queued up during the leader's own pause said so, and `HeartbeatTracker` believed them. It already doubted that flag after a takeover.

## Fix
The leader believes the flag once it has heard that worker for a failure timeout, with no break as long as one. That one rule covers a takeover, the leader's pause, and a cut that has just healed.

Asking `WakeCheck` was the other way. But queued heartbeats can come before the tick that notices the pause.

## Test
`PausedLeaderTest` fails without the fix. Our first version passed without it: it read the simulated operator's status, which is fetched once a second.
