# CN4. A leader that is cut off from Kafka breaks reads through other nodes

**Fixed.** The standby takes over and the job is healthy, but some keys get 503 while the cut lasts.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Ranges moved after the standby had taken over. Through a worker, 2 to 9 of 12 keys then failed, and its dry runs were wrong. With no standby, 25 of 60 reads failed after an order that was refused.

## Cause
`Leader.onRequest` says who owns a key at once, from decisions that are not durable. `Client.tryController` leaves a controller only when a request to it fails, so a node that only serves reads never does. Scans and `DurableReplies.preview` do the same.

## Fix
The leader gives out a plan's owners only once that plan is durable, and declines a dry run while a decision cannot be logged. From level 4, a leader whose log has taken no write for a `failure-timeout` says so with its routes. The client uses them, and asks the next controller the next time.

To decline all routes at that point would have needed no new field. But when Kafka is down for everybody, a node that had missed the last plan could then serve no stale reads. To have the client move on whenever a route fails twice would have made each failover's reads wait for a silent standby.

## Test
`MisleadingControlTest.alsoAfterItWasCutOffFromKafka`.
