# CT4a. A rescale split the keys of a serde

**Fixed.** Found in an outside test of 47b3386f1. [CT4b](bug-CT4b-a-serdes-map-in-two-orders.md) is what is left.

## How it showed
The key's labels went through `Map.copyOf`, and its codec was a Jackson serde with the defaults. One sender always wrote the same bytes. After a rescale, 31 of 60 keys counted from 1 again.

## Cause
A front writes each key again with the job's serializer, and that map's order differs in each JVM. A `keyBy` and a map's keys had the same fault.

## Fix
Only the serializer could give such a key fixed bytes, and the job cannot change that, so the key waits. `UnstableOrders` looks in a key for the JDK's shuffled collections and for hash tables of enums.
It first looked for their order in the bytes, which was a guess that erred both ways; [TB1a](bug-TB1a-a-serdes-order-was-guessed.md) replaced that with a trial.

The first version also stopped broadcast tables with such keys. They store none and were right, so `TableKeys` passes them.

| option | verdict |
| --- | --- |
| Give every serde's stage the checked layout | It blocks every sender that spells a key otherwise, which re-keying gets right today. |
| Refuse any key that holds an unsorted map | It blocks a serializer that sorts, and a `HashMap` of strings, which are right. |
| Serialize a sorted copy of the key, and compare | A record's constructor shuffles the copy again, and its fields cannot be set. |
| Look for the order in the bytes | Chosen at first. |

## What it costs
Each key of a serde is walked by reflection when it is encoded. Nothing was timed. A re-keyed stage waits even if its function keeps no state, since a front cannot know that.

## Test
`SerdeKeysTest` and `ShuffledSerdeKeysTest`.
