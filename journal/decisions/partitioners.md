# Another client's partitioner is found and named

## The problem
A user sent readings of 100 meters to 12 partitions with `kcat` as it comes. The job counted 6 of them, rejected the rest and called itself healthy. With Sarama's hash it counted 9, and with that of KafkaJS 1 it counted 11.
Neither of those two could be declared.

## The interface
| option | verdict |
| --- | --- |
| `partition(key, count)` | It allows any rule. But restores and grown tables reason about where a key lay with fewer partitions, and need a remainder for that. |
| `hash(key)`, of which the engine takes the unsigned remainder | Won. Every client that we read fits it, and any other rule can use `NONE` and `keyBy`. |

Sarama seems not to fit, since it takes a signed remainder and then drops the sign. That equals the unsigned remainder of the hash's magnitude.
KafkaJS 1 is not murmur2 with another seed: it multiplies in floating point, and its loop runs once more for a partial word.

`ForeignInputsIT` checks three hashes against `kcat`, and `PartitionerTest` has values that KafkaJS 2.2.4 worked out. The source of Sarama and kafka-go was read, but they were not run.

## Telling a producer from strays
| option | what it misses |
| --- | --- |
| a limit on the share of rejects | One gateway among a hundred loses all its meters, and stays under the limit. |
| whether another hash fits the misplaced keys | Round robin, a private hash, and a topic with very few keys. |

Workers use both. A fit counts only if luck would give it less than once in a billion tries. One in a million would do for a new job, but workers keep trying: at 30 strays a second that could be a false alarm every week.
`MisplacedKeysTest` finds no fit among 400,000 strays.

The controller could have sampled a running job's inputs too, with no code in workers. But a sample misses a rare producer, whereas workers see every record. They pay one increment for a good record, and six hashes for a misplaced one.
The finding is kept in memory, so it leaves with its worker, and comes back with the next misplaced records.

Ranges are not blocked, because one wrongly configured sender would then stop every bill. For the same reason a new job is refused only if the other hash fits more of its sample than the declared one.
A stream's sample is 128 keys from each of 16 partitions, so 960 partitions cost no more than 16.
