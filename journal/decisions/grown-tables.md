# A table is loaded whole, whatever the past of its topic

## The problems
- A topic that goes from 4 to 6 partitions has two thirds of its keys in a partition where they no longer belong. A new job rejected those rows as misplaced, and joined their uses with nothing.
- Replicas are compacted independently. A range could read a row from one replica, and after an election go on at another that had already dropped the row's tombstone. The row stayed for good.

`GrownTableTest` shows both. Only the options that won were built, so the others are judged by argument and not by measurement.

## A grown topic
| option | cost | verdict |
| --- | --- | --- |
| Every range reads every partition, and keeps its own keys. | The topic is read once for each partition: 960 times at 960. A checkpoint needs an offset for each. | too slow |
| A range forwards a misplaced row to its owner. | One read, but an old row races its key's newer ones, and each row needs a rank in its state. | changes stored state |
| The controller sorts the older rows into files, which ranges read first. | One more read of the topic, and two sorts on one machine. | won |

The sort is `SstSorter`, which restores and imports use too. A record in a file has a negative offset, so a range's position is still one number, and the models of moves and commits still describe it.
The price is that each place which shows an offset must go through `PreloadOffsets`. The first version missed five: the console's rejects and four messages.

"The present partition wins" is not enough. With 4, 6 and then 8 partitions, a key can be back where it began while its newest record lies where 6 put it. So `KeyHistory` goes by the
counts that lead to each partition, and by timestamps only where those allow either order.

Compaction never removes a row for a tombstone in another partition, but it does remove that tombstone. Nothing in the topic then tells a deleted row from a quiet one, so the operator is asked.
That is why `--accept-old-rows` is off by default. `readingTable()` is off because in a stream a misplaced record is a sender's mistake.

## A change of leader
| option | verdict |
| --- | --- |
| Block the range if the leader changes during a load. | Routine broker maintenance would end in a new job. |
| Begin the load again. | The rows have already gone on to other stages. |
| Scan the replica for tombstones first, and never take a row that is deleted already. | Won. It stores one offset. |

A load therefore reads its backlog twice if it has no tombstones, and three times if it has. The scan keeps 64 MiB of tombstones at most, and needs one more pass for each further 64 MiB.

## Limits
- The controller's sort runs on one thread, and starts again after a failover. The largest table tried is the 500,000 records of `GrownTableIT`.
- Growth is told from the 128 oldest keys of each partition. In a table, a stray that lies where fewer partitions would have put it can be taken for an older row.

## Checks
`simulate --job TABLES` grows the topic up to three times, and elects differently compacted replicas between reads. It catches the five planted bugs of `table-loads.txt`.
