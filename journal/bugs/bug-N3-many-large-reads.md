# N3. One read of many large values used up the heap of one worker after another

**Fixed.** Rank 1, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the node's API, commands and defences.
One `GET /v1/state` that named a key with a 7 MB value 128 times ended both workers of 1 GiB.

## Cause
Reads were limited by their number, and never by their bytes: not on the owner, where answers wait for a commit, nor on the node that was asked.

## Fix
On the owner, `Reads` evaluates no read while 32 MiB of answers wait, and loads pages for eight reads at a time. The client tries a declined read again.

On the node that is asked, `ReadBatch` ends as soon as its answers pass the request's limit, and its other reads are not tried again. All requests share an `AnswerRoom` of an eighth of the heap, from an answer's
arrival until its caller has it. A request that finds none gets a 503, but its first 8 KiB are always free. A caller that has not taken its answer after a minute is cut off, and two requests at a time decode values.

It costs availability: while some callers ask for large answers without pause, other reads of that worker are slower and may fail. Many cold keys are read more slowly than before. No format changes.

## Test
`LargeReadsTest.manyLargeAnswersAreMadeAFewAtATime` fails without the fix. `ReadBatchTest` and `ApiServerTest.theRoomThatAnAnswerTookIsFreeOnceItHasBeenSent` cover the node that is asked.
Run again on real processes, the request got a 400 and both workers lived. So did all nodes, with workers of 512 MiB, while 360 callers, a third of them slow, asked for a view of 20 MB for 35 s.

## Attacked
Three callers asked for 15 MB on real processes and took none of it. One was silent, one sent blank lines and one sent letters, to seem alive. All three were cut off within 100 s.
By reading, eight loads at a time allow a worker about 80 cold reads a second if a load takes 100 ms, and others fail after 4 s. That is the cost named above.
