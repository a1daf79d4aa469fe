# G1. A leader that woke from a freeze could trim a replaced journal

**Fixed.** Rank 2, outage.

## How it showed
First suspected by an outside tester of `6bfbb9f`, who left it as an unproved lead.
It was found by reading. A leader is frozen after the control log has confirmed a trim, and the journal is replaced and grows past the old offsets meanwhile. On waking, the leader deletes records that the job needs.

## Cause
`DeleteRecords` names no topic id, and `Trims` went by the route that it had from before the freeze. The limit on how long a trim may wait did not help, since the trim was made after the freeze.

## Fix
Every trim now first asks a broker for the topic's id. That costs two requests for metadata in each round of trims.

Kafka offers no way to close the gap between that answer and the request. A trim that is held up there, in the network or with its machine's clocks stopped, is reported as a stranger's,
and the next snapshots mend it. If a worker stops before that, `replace-journal --go-back` goes on from its last snapshots.

## Test
`KafkaLogIT.aTrimOfAClientThatSleptWhileItsTopicWasReplacedDeletesNothing`, on a real broker.

## Attacked
With the fix taken out, the test fails on Kafka 3.9 and 4.4, where the trim is carried out.
