# FL4. Each failover after an election reads the outputs' last minutes again

**Fixed.** If workers failed as their journals changed leaders, a large job's failovers could take many minutes. It affected jobs with several stages, with results under other keys than their events', with an input that has another partitioner, or at feature level 0, and any job whose store is away for ten failure timeouts then.

## How it showed
It is what is left of [FL3](bug-FL3-failovers-read-every-output.md), where about 30 terms had every partition in their scopes by mistake, and had not ended after four minutes. The jobs above have such scopes by right. None of them has been run through that fault at that size.

## Cause
`TailCheck` searches each partition in a term's scope for its producer. If the broker does not remember the producer, as wherever the term never wrote, `ProducerSearch` reads from the term's floor to the partition's present end.
It also reads if the broker's memory of the producer is older than the expiry, or than a day in a compacted topic.

| partition | where the reading begins |
| --- | --- |
| The term never wrote to it | Its end at the last survey that a surviving commit restated. `OutputWatch` surveys every ten failure timeouts for each 128 partitions, which by default is every 120 s for 960 |
| The term wrote to it | There, or at the end of a batch that was acknowledged since |
| The term never learnt its end | Nothing is read |

So no search reads a topic's history. But each term reads by itself all that the other workers have written since then, and a search that begins later has more to read.
With 30 terms and floors that are a minute old on average, the controller reads at least as much as the whole job writes in half an hour.

## Fix
There is now one reading for all the terms that are searched together. `ExcessSearches` starts all waiting searches of a partition at once, and the adapter's `SharedScans` serves them with the same fetches, from the lowest floor.
That takes no evidence away, and the port is unchanged. A search can now wait for one with a lower floor. A failover that begins after the others have ended reads by itself, as before.
At 320 workers and 960 partitions there are still 307,200 searches if all fail, but they share their requests, and at most 1,343 are open at once. That size has not been run.

Two other ways were rejected:
- **Begin at the time of the last surviving commit.** A batch's stamp is chosen by its publisher, and a topic takes one that is five minutes old by default. With that margin, the offset for that time lies before the floor, so it gains nothing. We have not shown a smaller margin to be sound.
- **Read nothing while the broker must remember any such batch**, as `LostTails` does for its later searches. That would end nearly all the reading. But a broker whose clock jumps forgets early, and the first search is what prevents a repeat, where the later ones only report it. It needs the model changed first.

## Test
`SharedScansIT` counts the bytes that a real broker sends for 30 searches, and `FailoverCostTest.failoversThatComeTogetherSearchEachPartitionAtTheSameTime` holds their order. Both fail without the fix.
They replace an expected failure that counted calls of the port, which no longer say how much is read.
