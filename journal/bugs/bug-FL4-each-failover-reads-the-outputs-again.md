# FL4. Each failover after an election reads the outputs' last minutes again

**Open.** Rank 3, outage. If workers fail as their journals change leaders, a large job's failovers can take many minutes. It affects jobs with several stages, with results under other keys than their events', with an input that has another partitioner, or at feature level 0, and any job whose store is away for ten failure timeouts then.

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

## Design for a fix
- **One reading for all terms.** `ExcessSearches` would gather the searches of a partition, and `traceProducer` would look for all their producers from the lowest floor. That takes no evidence away, and divides the cost by the number of terms. It is the one to build, and changes the port and its three implementations.
- **Begin at the time of the last surviving commit.** A batch's stamp is chosen by its publisher, and a topic takes one that is five minutes old by default. With that margin, the offset for that time lies before the floor, so it gains nothing. We have not shown a smaller margin to be sound.
- **Read nothing while the broker must remember any such batch**, as `LostTails` does for its later searches. That would end nearly all the reading. But a broker whose clock jumps forgets early, and the first search is what prevents a repeat, where the later ones only report it. It needs the model changed first.

## Test
`OutputScopeTest.failoversThatComeTogetherReadAScatteredOutputOnce` is expected to fail. `aSearchWhereTheTermNeverWroteSkipsWhatWasThereAtItsLastSurvey` holds the table's first row.
