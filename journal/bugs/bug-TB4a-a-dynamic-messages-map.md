# TB4a. A Protobuf key that was read as a `DynamicMessage` had one state for each order of its map

**Fixed** for a job that begins with these codecs. Found in an outside test of d566e0a1f, and 47b3386f1 has it too.

## How it showed
Senders wrote a key's map in three orders. 11 of about 40 keys counted separately, a scan showed them twice, and the job was healthy. A generated message was right.

## Cause
`ProtobufCodec` relied on `useDeterministicSerialization()`, which a `DynamicMessage` ignores.

## Fix
The codec of such keys has a canonical form, which sorts each map. To sort always would have moved the stored keys of a job whose senders agree on one order. So, as for JSON's sets, a job that has stored them unsorted refuses
the rebuilt code until that says `withUnsortedMaps()`, or is imported with `sort_keys`. No other Protobuf key is concerned.

## Test
`DynamicKeysTest`.
