# V1. One slow request ran every worker out of memory

**Fixed.** Rank 2, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested services, the warm-up, codecs and reads by name.
4,000 keys each fetched 200 KB behind one request that took 50 s. The worker died after about 2,450 answers, and so did the spare.
A function that asked again after each failure kept 227,067 of them, and died too.

## Cause
A call kept all its replies until it retired, and the budget for calls that run ahead did not count them.

## Fix
- A call drops its replies when it ends.
- Until then they are counted: text and bytes by their size, and any other object as 16 KiB.
- While a range's share of the budget is full, only the call whose turn it is makes a request. Otherwise the answers would pile up unread, as they did if the job emitted them.
- A parked call keeps only its first 1,000 replies.

So a range with large answers runs less far ahead. A call that has had over 1,000 replies, and must then be unwound, makes the later requests a second time.
An object's real size cannot be told, so a job that holds objects of megabytes while it waits for a second request can still need a large heap: about 500 of them for each of four ranges.

## Test
Three cases of `OpenRequestsTest`, and `ParkedCallTest.aParkedCallThatAsksAgainForEverKeepsOnlyItsFirstFailures`. All fail without the fix.
Run again on real processes, all 4,001 results came and no worker died. The function that asks again stayed at 25 MB for 150 s.

## Attacked
On real processes, 1,500 answers of 1 MB waited behind 40 slow requests in eight ranges. Every result came, and no worker died.
