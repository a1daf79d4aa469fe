# G11. An offline output was asked again and again for every fenced term

**Fixed.** Rank 4, outage.

## How it showed
Who found it is not recorded.
It was found by reading. In the simulator, 12 workers were restarted around an election in their journals while their output of 1,000 partitions was offline, and the leader made 10,082 searches a second for as long as that lasted.
That grows with workers times partitions, until the limit of 1,024 searches at once is reached. The load falls on the brokers that are left, and searches of healthy partitions queue behind it.

## Cause
Since [G6](bug-G6-offline-output-and-a-lost-journal-tail.md), each term's `TailCheck` waits for every partition, and tried each again by itself.

## Fix
While a partition does not answer, `ExcessSearches` makes one of its searches at a time, at most 400 ms apart, and holds the others until one is answered. So the rate depends only on the number of partitions.

Partitions that do answer are still searched once for each fenced term. A restart of 1,000 workers with 1,000 output partitions around an election therefore takes a million searches, 1,024 at a time. That has not been run.

## It came back in part
`ExcessSearches` forgot an outage whenever its delay passed with no search held. But each `TailCheck` waits up to 400 ms before it asks again, so that happened often. The next search then went out at once and began a new outage with a delay of 10 ms.
The rate therefore still depended on how many terms had the partition in scope. The test counted 3,271 searches a second, and 2,600 half a minute later. Now only an answer ends an outage, so a partition is asked at most once in 400 ms after the first second.

## Test
`WideOutputsTest.anOfflineOutputIsNotAskedAgainAndAgainForEveryFencedTerm` fails without the fix.

## Attacked
It was only read. Every way out of an outage frees or drops the searches that are held, and one that fails goes to the back, so none can hold the others for ever.
