# OD9. After a growth, a sender that used the old number of partitions gave other keys later broadcast rows

**Fixed** by the work that 755f0dbef brought in, which was done before this was reported.

It was found in an outside test of 47b3386f1, on real processes. In a backlog with 20,000 keys for each of two senders, 5,049 of 56,002 lookups saw later rows, by up to 11 s.

**Cause.** That sender's records shared one track of floors, whose evicted keys bound the other partition too.

**Since then.** In one run of the same script on 755f0dbef, all 56,002 lookups have their price.

**Test.** `LaterPricesInABacklogTest.alsoIfOneSenderStillUsesTheOldNumberOfPartitions`.
