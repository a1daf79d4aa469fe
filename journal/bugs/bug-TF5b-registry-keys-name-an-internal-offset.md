# TF5b. With keys from a registry, or in a join, a read cannot show that it has a client's write

**Open.** It misleads a client that compares offsets alone, as the manual of 47b3386f1 told it to.

## How it showed
An outside test of 00a6ff5ef gave a `Pipeline` Avro keys from a registry, and no `keyBy`. A record went to offset 0, and the answer had offset 201 and no value. 16 of 30 reads lacked their write, and 10 more never passed its offset.

## Cause
The `Pipeline` sends such keys through an internal topic, as it does the sides of a join. Unlike the records of a [re-keyed stage](bug-CT7b-a-read-names-another-topics-offset.md), these do not carry their sender's partition and offset. So the answer names the internal topic's offset.

## What a fix needs
Those records must carry their sender's place, which changes a stored format. So far the answer only leaves `partition` out, and the manual says what that means.

## Test
`RegistryOffsetsTest.alsoIfKeysHaveSchemaIds` is expected to fail.

## A way around it
Keep a version in the key's state, and ask until the answer has it.
