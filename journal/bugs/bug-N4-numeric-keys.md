# N4. `get` of one numeric key said that it had no state, or showed another key's

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the node's API, commands and defences.
With keys of `Codecs.KAFKA_INT`, `tidewater get 17` said that the key had no state, and `tidewater get 1234` showed that of 825373492.

## Cause
With one key, `get` and the console sent the digits to `/v1/keys/`, which takes a key's bytes.

## Fix
They now add `?typed=true`, and the node then reads the key as `/v1/state` does. Without it the path is still bytes, as documented, but bytes that cannot be the
job's kind of number get a 400 that names the parameter. Four digits are also four bytes, so a caller of HTTP who leaves the parameter out cannot always be told.

## Test
`TypedKeysTest.aTypedNumberIsNotTakenForTheBytesOfAnother` and `ApiServerTest.aKeyThatSomebodyTypedIsMarkedAsSuch` use methods that came with the fix.
Run again on real processes, keys 17 and 1234 each showed their own count.

## Attacked
With the reading of typed keys taken out, `TypedKeysTest.aTypedNumberIsNotTakenForTheBytesOfAnother` fails.
The fix made the node that is asked run the job's key codec, and `get abcd` then ended a controller whose codec trusted a length. That node now only parses numbers. See W1.
