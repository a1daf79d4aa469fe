# JB5. With `erasedBy` and allowed lateness, one input gave different invoices in calm and after a restart

**Fixed** at feature level 2, but for [the cases of ER1](bug-ER1-erasure-without-a-sound-mark.md). Found in an outside test of d85756c7.

A customer used 100 in one hour and was deleted in the next. A late record of 50 came after that. A job that kept up billed 100, and one whose worker had been down billed 150.

**Cause.** The operator asked its own stage whether the record was late. In a backlog that stage's watermark is behind the source's, so the record was sorted in before the erasure.

**Fix.** The record carries the watermark that it met in its own partition, and [takes its turn there](../decisions/late-records-and-erasure.md).

**Test.** `LateErasureTest` compares each key's calls under four orders of reading, directly and through `joinAsOf`, `join` and another stage. `ErasureInputsTest` has growths.

**Cost.** Only in jobs with an erasure and allowed lateness. A correction waits until the table and all partitions have come as far as its own, as records on time do.
A late record, and any record of a partition that was gained, has 24 more bytes between stages. One that is held costs up to two calls of timers. None of this grows with the fleet.
