# W1. A reader's key can make a trusting codec exhaust a node's heap

**Fixed.** Rank 3, security hole.

## How it showed
Found by a reviewer who attacked the fixes for reads by key.
The key codec read a length of four bytes, and made an array of it. One `GET /v1/keys/abcd` ended the worker and then the spare. `tidewater get abcd` ended the controller.

## Cause
A view is given its key decoded, and `/v1/state` decoded keys and bounds to check and show them. Those bytes are the reader's, and the JVM exits when its heap is exhausted.

## Fix
A codec that is not Tidewater's own (`ReadersBytes`) is given a reader's key only if that key has state, and so has come from the input before. A worker looks for one cell of the key before it calls the view.
The node that is asked passes keys and bounds on as they are, and decodes a key only to show a result that is not empty.

With such a codec a view no longer answers for a key that has no state, a key that does not suit the codec is answered as having none instead of with 400, and the first read of a cold key can take one more load.

## Test
`JobErrorsTest.aReadersKeyThatItsCodecTakesForAHugeLengthEndsNoWorker` was an expected failure before the fix. `TypedKeysTest` has the node that is asked.

## Attacked
The tests fail when every codec is taken for safe. By reading, the 64 keys of three bytes under which timers are kept count as having state, so a reader can have a codec given one of those, but cannot choose its bytes.
