# V7. A read by name missed a key that its producer wrote in another way than its codec

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested services, the warm-up, codecs and reads by name.
A producer wrote the key `{"id": 2}`, with a space. A read by name said that it had no state, and one of `{"id":3,"shop":"b"}` showed that of `{"id":3}`.
For a map with keys of bytes, passing a page's `next` as `from` gave an empty last page.

## Cause
`KeyText` decoded a key and encoded it again, although keys are told apart by the producer's bytes. `next` was written for people, and `from` was read as bytes.

## Fix
The key of a stage that reads the user's topic is decoded only to check it, and is looked up as given. `next` is a value only if typing that gives the same bytes, and
is `{"base64":"..."}` otherwise, which `from` and `until` now take. A caller who relied on a key being rewritten must give it as it is in the topic.

## Test
`TypedKeysTest.aProducersKeyIsLookedUpAsItWasWritten` and `whereAPageEndsCanBeGivenAsTheNextOnesStart` use methods that came with the fix.
Run again on real processes, all three keys showed their own counts, and both maps could be paged.

## Attacked
With the old rewriting of keys and the old `next` put back, both tests fail. `/v1/state` still runs the key's codec on what a reader types, which is W1.
