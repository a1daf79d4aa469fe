# X42. A JSON key with several getters had other bytes in another process

**Fixed.** Rank 3, outage.

## How it showed
A tester of codecs suspected it, and a developer who had not written that code showed it.
A job's key was a record with helper methods such as `isPeak()`. In two of six restarts a worker with the very same jar was refused, because its key had the fields in another order.

## Cause
Jackson writes a getter that has no field in the order in which Java lists methods, and that differs between processes.

## Fix
A type with two or more such getters is refused as a key of `keyBy` or of a declared map when the job is loaded, until it has `@JsonPropertyOrder`. To sort them would have changed the bytes of stored keys.
A job that has such keys gives the order that they are stored in, which the refusal of its upgrade shows. The keys of an output or of an undeclared map are not checked when the job is loaded.

## Test
`JsonCodecTest.aKeysGettersMustHaveAnOrder`. Run again on real processes, the job was refused at its first start.

## Attacked
A new tester read the change, and ran nothing.
