# TX4. A stalled broker stopped a broadcast lookup if the table had two writers

**Fixed.** A change that is stamped up to three minutes before the one ahead of it counts from its timestamp.

Found on real processes by a tester. No release had it. Clocks were sound, and the broker was paused for 28 s. Every range then stopped with `join-order`.

**Cause.** Each writer delivered what it had kept, so the timestamps in the table went back by 28 s. A step back of over 15 s put a change in doubt.

**Fix.** One limit holds for a change that is older than the last confirmed end and for one that is older than its predecessor: the three minutes that a delivery may take.

**Test.** `BroadcastBacklogTest.changesThatTwoWritersKeptThroughAnOutageOfKafkaAreNoQuestion` failed before.

**Not covered.** A version is a prefix of the partition, so an event that sees the second writer's change also sees all that the first delivered before it. In the rerun on real processes, 613 of 5,662 events saw a later row, against 2,660 of 6,016 in d85756c7. That is [TX4a](bug-TX4a-another-writers-later-changes.md).

**Cost.** Nothing at any size. A writer whose clock is 15 s to three minutes slow looks the same. A backlog now sees its changes that much early without a question, as it would have after either answer. No event misses a change.
