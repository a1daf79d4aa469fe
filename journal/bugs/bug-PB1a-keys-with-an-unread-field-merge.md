# PB1a. Keys that differed only in a field which the job lacks were merged

**Fixed.** Found in an outside test of 47b3386f1.

## How it showed
The job's key had `id`. Senders wrote `{"id":7,"shard":"north"}` and `{"id":7,"shard":"south"}`, and spent 100 and 5. The second total was 105, and the job was healthy. A join gave one shard
the other's row. Avro dropped such a field too.

## Cause
The codecs skip unknown fields, and a front or a join's source writes the key again from what is left.

## Fix
`Codec.unreadFieldIn` names a field that was skipped without the author's word. `UnreadKeyFields` asks when a call passes the very key that it was given to an internal topic or to upserts.
The same bytes may mean one key or two, so the record waits, as with Protobuf ([CL8](bug-CL8-protobuf-key-gains-a-field.md)).

| option | verdict |
| --- | --- |
| Throw from `decodeInput`, as Protobuf does | It stops jobs that never use the sender's key, and a codec cannot know whether its stage is new. |
| Keep the unknown fields in the key's bytes | The job would see two equal keys with two states, and a timestamp in a key would give every record its own. |
| Record new stages in the topology | Savepoints, exports and changes of the graph would each have to carry it. |
| A stage waits if all its writers could check | Chosen. The writers are carried everywhere already, and a worker is told in its `Trust`. |

A broadcast table merged its rows in the same way. `TableKeys` makes such a row unreadable, and the lookups wait as they do for any other.

Avro has no annotation. A schema that the author hands to `fingerprinted` or `registered` counts as that word, so only one that comes from a registry unasked can wait.

A stage that has ever run without the check goes on, and reports `key-field-unread`. An older build skips both new fields and goes on too, so no feature level is needed.

## What it costs
A key that the job would write in other bytes than its sender is parsed once more. Nothing was timed. A new job whose keys have a harmless extra field must say so. At first that included a stage whose own function keeps no state, which is [FY2](bug-FY2-a-stateless-function-waits-at-a-key.md).

## Tests
`UnreadKeyFieldsTest` has the codecs, and `ShardedKeysTest` the stages that go on.
