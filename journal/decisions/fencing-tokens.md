# Fencing tokens, and services that only read

No worker can stop a request that a fenced worker has already begun ([V3](../bugs/bug-V3-old-request-after-a-move.md)). The waits that make that rare also held back look-ups, which need no order.

| from `kill -9` to the next result | |
| --- | --- |
| no service | 0.28 s |
| a service that declares nothing | 11.74 s |
| the same service, `readOnly()` | 0.33 s |

Each is one run on real processes, with one worker, one spare and a `failure-timeout` of 1.5 s, on four cores of a busy machine. The whole gain is that of `readOnly()`. Tokens change no wait.

| option | |
| --- | --- |
| Give tokens, and delete the waits | Left. A writer that sends no token would lose the order that it has today |
| Wait only for services that declare that they write | Left, since no existing job declares that |
| Give tokens, and wait unless a service declares that it only reads | Chosen |

**What is in a token.** The first design was the epoch and a count. But a job from a savepoint numbers its epochs from 1, so the other system would have refused all its writes.
Going on from the savepoint's epochs fails too, since the old job may have run on, or the savepoint may be restored twice. So a token begins with its job's creation time, which is the only part that rests on a clock.
The record's offset was left as the count, since timers have none, and one call may make several requests.

**How a read avoids the waits.** `ServiceRequests` files it under its key and epoch instead of its key. The lease, the fences and a release all look only at keys, so none of them changed.
