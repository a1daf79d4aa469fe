# OX2. An added table gave a kept join's backlog rows from its future

**Fixed.** Wrong answer.

- **How it showed.** Found in an outside test of [KV5](bug-KV5-imported-stream-skips-a-load.md)'s fix. After an import that added a second join, the first gave 10 of 10 waiting orders a later row or none. A restore with one fresh table of two did the same.
- **Cause.** A join took the start of its load from the latest of all the tables that its stream waits for. A restore also dropped the starts of all if one was loaded again.
- **Fix.** A join goes by the stages that feed its own table, and each table that goes on keeps its start.
- **Limit.** A savepoint from below feature level 2 records no start, so its backlog still counts as a backfill if the stream must wait for a table.
- **Test.** `AddedTableTest`.
- **Cost.** None for each event, worker or partition.
