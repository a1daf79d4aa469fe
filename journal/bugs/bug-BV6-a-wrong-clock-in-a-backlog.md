# BV6. With a steadily wrong clock, a backlog misses broadcast changes

**Fixed.** A lookup in a backlog allows for a slow sender among sound ones, and for a table whose changes are stamped ahead.

Found on real processes by a tester of the fix of [KN4](bug-KN4-broadcast-has-only-latest-rows.md). No release had it. With a tenth of the events stamped 5 s early, some got rows 5 s too old after a pause. With changes stamped 3 s ahead, nearly a whole backlog did after a restart.

**Cause.** Each sound event made a range forget the slow ones. Nothing recorded that a table's timestamps ran ahead, so a worker that read them late believed them.

**Fix.** `ClockError` keeps the largest error, for a range's events and for a table's changes. Only a sounder timestamp ends it, after ten minutes in which none has shown it. Commits record both errors, and a lookup in a backlog is later by their sum.

**Test.** Nine cases of `BroadcastClocksTest` failed before.

**Cost.** One number for each table in each commit, so under 10 kB a round at 960 ranges, and no request. Sound senders' events see later rows, also for ten minutes after one record that its sender held up ([KN4a](bug-KN4a-merged-partitions-see-a-later-table.md)). What is left is [BV6a](bug-BV6a-a-wrong-clock-that-nobody-saw.md).
