# F10. A node did not start if `request.timeout.ms` was above 8 s

**Fixed.** Rank 2, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested gray failures, backlogs and long fault runs.
With `request.timeout.ms=30000` in `--kafka-config`, which is Kafka's default and what the documents advise for slow brokers, every node exited at its start.

## Cause
`KafkaTopics` set `default.api.timeout.ms` to 8 s whatever the user's timeout was, and Kafka's client refuses one that is shorter than a request's.

## Fix
It takes the larger of the two. With a long timeout, a wrong security setting takes that long to show.

## Test
`KafkaTopicsIT.takesKafkasOwnDefaultRequestTimeout` fails without the fix. In the first reproduction, run again, the controller runs with both timeouts.

## Attacked
A controller and a worker started with `request.timeout.ms=120000`, and gave right results.
