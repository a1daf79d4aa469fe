# Asking a schema registry

## The problem
A job had to name each schema id that it read. A sender that added an optional field stopped the job until somebody upgraded it, and an output's id had to be registered by hand.
A codec runs on the engine's one thread, so it cannot wait for a network, and all ranges of a partition must come to the same verdict on a record.

## Choices
Only the chosen column was built. The others were judged by reasoning.

| question | chosen | left, and why |
| --- | --- | --- |
| How a decode waits | The codec asks on a thread of its own, and throws until it has the answer | A `Service` call parks one call, but a record's time is read outside any call. Confluent's client blocks the whole worker |
| An outage and an operator's verdict | A *pending* schema is never rejected | With one kind of exception, `--all-except` would reject sound records on each worker that had just started |
| How soon to try again | At the next tick, 50 ms by default, with no problem in `status` for 2 s | The retry of an unknown id takes 1 to 1.5 s, which each new owner would add to a rescale |
| An output's id | The range calls nothing until it has the id | Throwing from `emit` reaches the job's own `catch`. It also ends a dry call early on one worker and not on another, so their watermarks could differ. Registering when the job is built would let a refused upgrade change the registry |
| State | The codec's own form, with no id | With ids, every restore and read by key needs the registry, and a savepoint is tied to one registry's numbers |
| Keys with ids | Through an internal topic | As they are, a sender's new key schema silently starts each key's state afresh |
| A Protobuf message's place | Found by name in the schema's text | Fixed indexes break when a sender adds a message above. Asking for a descriptor needs `format=serialized`, for which Karapace 3.13 answered 500 on a schema with references |
| Kafka's serdes | In a package of their own | In `dev.tidewater.codecs`, upgrades and reads by key would trust their bytes as ours |

Avro's own check of compatibility was not enough. It passes `timestamp-micros` for `timestamp-millis`, and a decimal of another scale, so those schemas wait too.

One use of a codec was missed at first. A restore onto another number of partitions reads the times of unread records on the controller, and passed over those whose
schema was still being looked up, so it could have made them late. It now waits for the answer. That was found by reading, before any release.

## Measured
On 4 shared cores, with a server in the same process and an Avro record of two fields.

| | |
| --- | --- |
| a JVM's first look-up, and its second | 87 ms, 5 ms |
| the longest call on the caller's thread meanwhile | 2.7 ms |
| a decode with named ids, five rounds of 3 million | 144 to 306 ns |
| a decode through the registry's codec, in turn with those | 162 to 236 ns |

The difference between the last two is lost in the noise. A job with no such codec pays one check that a list is empty for each turn, and with event time for each record.
The p99 of a rescale was not measured with a registry.

## Against other people's code
A job on real processes copied three topics between `confluent-kafka` 2.14.0 for Python and Karapace 3.13.0, on Kafka 4.4. It was started before the registry, and waited.
Karapace ran from its source with conda-forge's libraries, and with two lines in place of `accept-types`.

- The client sent two schemas of each format. The second added a field, and for Protobuf two messages above. The job read all six records.
- Karapace took the job's three schemas and a Protobuf import, and the client read all six results, validating the JSON against the job's schema.
- The client read the Protobuf results without fetching their schema, because of the 500 above.

Confluent's server and Java client are not in Maven Central. `SchemaRegistryCodecTest` keeps the six records.
