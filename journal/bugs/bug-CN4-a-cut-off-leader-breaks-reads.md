# CN4. A leader that is cut off from Kafka breaks reads through other nodes

**Open.** The standby takes over and the job is healthy, but some keys get 503 while the cut lasts.

## How it showed
It was found in an outside test of 47b3386f1, on real processes. Ranges moved after the standby had taken over. Through a worker, 2 to 9 of 12 keys then failed, and its dry runs were wrong. With no standby, 25 of 60 reads failed after an order that was refused.

## Cause
`Leader.onRequest` says who owns a key at once, from decisions that are not durable. `Client.tryController` leaves a controller only when a request to it fails, so a node that only serves reads never does. Scans and `DurableReplies.preview` do the same.

## Test
`MisleadingControlTest.alsoAfterItWasCutOffFromKafka` is expected to fail. It passes if the leader dies.

## A way around it
Stop the controller that is cut off, or read through the new leader.
