# BV4. Replaced rows of a broadcast table keep their decoded values and exhaust the heap

**Fixed.** A worker keeps a broadcast table's earlier versions as bytes, and decodes only those that a backlog asks for.

Found in an outside test of the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md), before any release. One row of 180 KB, which decoded to a set of 30,000 ids, was replaced five times a second. A worker with 384 MB ran out of heap within a minute.

**Cause.** The history counted a replaced row's bytes, but the row also held its decoded value, here 16 times as large.

**Fix.** A row drops that value when it is replaced. To decode it for each event would slow a backlog, so `ReplacedValues` keeps those that were last asked for.

**Cost.** After a backlog, a worker can hold the decoded values of as many bytes of old rows as the table has, plus 1 MiB and the last version that it listed.

**Test.** `TableHistoryTest.aReplacedRowKeepsItsDecodedValueOnlyWhileCallsAskForIt` failed before. On real processes, the highest latency of the case is now 149 ms.
