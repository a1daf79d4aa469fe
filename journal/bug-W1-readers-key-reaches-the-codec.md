# W1. A reader's key can make a trusting codec exhaust a node's heap

**Open.** Rank 3, security hole. If a job's own key codec allocates by a length that it reads from the key, anybody who may read can end the key's workers, or with `/v1/state` the node that is asked, by naming a key such as `abcd`. Have the codec check each length against the bytes that it was given.

## How it showed
The key codec read a length of four bytes, and made an array of it. One `GET /v1/keys/abcd` ended the worker and then the spare. `tidewater get abcd` ended the controller.

## Cause
A view is given its key decoded, and `/v1/state` decodes keys to check and show them. Those bytes are the reader's, and the JVM exits when its heap is exhausted.

## Fix
Partly fixed: the node that is asked for a view no longer runs the job's codec, which it had begun to do with the fix of N4. So `get` of one key of an internal stage takes its exact bytes, as it did before that.
The rest has not been tried. A codec could be run only on keys that are known to have state, but a view may answer for a key that has none.

## Test
`TypedKeysTest.theNodeThatIsAskedForAViewRunsNoCodecOfTheJobs` fails without the partial fix, and on real processes the controller now lives.
`JobErrorsTest.aReadersKeyThatItsCodecTakesForAHugeLengthEndsNoWorker` is expected to fail.
