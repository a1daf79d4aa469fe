# V9. A call that was run again got the answer that it had changed, and Avro and Protobuf broke the rules for codecs

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested services, the warm-up, codecs and reads by name.

- A function took the first element out of a service's answer and asked about it. Each time that it was unwound and run again it took the next, until the list was empty.
  With a cache in front, a service could also be given the answer of another that had its name.
- `AvroCodec` wrote two equal maps as different bytes, so one key could be split in several.
- `AvroCodec` wrote a chain of 201 records, and `ProtobufCodec` one of 102 messages, which neither could read.

## Cause
`ServiceReplies` kept requests and answers by reference, and knew a service by its name alone. Avro writes a map in the order in which it iterates. Only the decoders had a limit on depth.

## Fix
A reply is now for one handler. The hashes of its request and its answer are kept, and if the function has changed either, the request is made again. That doubles the requests for each answer that is changed, so after
256 the call fails and says why. Objects cannot be copied in general, so a change that leaves `hashCode` as it was is not seen, and `Context.call` now forbids changes.
It costs two hashes for each request. A service whose handler is made anew in each run of a function never matches, so that call now fails, with advice, if it is unwound.

Avro sorts maps. Any reader takes values in either order, so `format()` is unchanged. Keys would be orphaned, so the new `Codec.keyFormat()` differs for a schema with a map, and code that meets such keys
of an earlier release is refused until it says `withUnsortedMaps()`.

Both codecs check what they have written, and throw `BadRecordException`. That costs Avro a walk over the bytes, and Protobuf a parse of each message of 200 bytes or more.

## Test
Three tests in `ServicesTest`, `AvroCodecTest.writesEqualMapsAsEqualBytes`, and `writesNothingThatIsTooDeepToRead` for both codecs fail without the fix.
`FieldChangesTest.aKeyThatGetsOtherBytesIsRefusedAlthoughItsFormatAsAValueIsTheSame` holds the refusal. Run again on real processes, the function made one request about the first element, and gave its result.

## Attacked
The fix made a handler that consumes its request give a wrong answer, which is [Z3](bug-Z3-handler-consumes-its-request.md). The changes to Avro and Protobuf were only read.
