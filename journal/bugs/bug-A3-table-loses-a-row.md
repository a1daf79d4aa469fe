# A3. A table lost a row that was deleted and inserted again, or whose update came late

**Fixed.** Rank 1, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
A table's time was its `updatedAt` field. A row was deleted and inserted again, both changes reached Kafka 300 ms later, and every later order shipped "to nowhere". An update that came 10 s after
its `updatedAt` went to the late topic, and orders shipped to the old address for good. A plain `join` did that too if a window followed it.

## Cause
A tombstone has its Kafka record's time, which was after the `updatedAt` of the insertion that followed it, so it was applied last. And a table's changes were set aside when late, as events are.

## Fix
**Tombstones.** Where a row's time is a field, `TableJoin` lets the topic's order decide between a tombstone and the row's other changes. A tombstone drops the changes that are held for a later time.
A change that finds a tombstone held for a later time brings it forward, to just before itself. Only changes that are later than the one arriving are touched, and the watermark cannot have released those, so
the result does not depend on timing. A tombstone no longer moves such a table's watermark.

**Late changes.** The source stage sends a late change to the late topic as before, and also on to the table's joins, with the time just after its watermark. The log decides that time, so `joinAsOf` still gives the
same results in every run. It ignores a late change that is older than the row by its field. This is an exception to the rule that a late event reaches no operator. Windows of `changes()` keep to the rule.

It costs one more state for such a join, with a small entry for each change while it is held.

It does not cover the records between a late change's own time and the watermark, which are joined with the old row. A table that is made with `asTable()` was left out, which is [TK12](bug-TK12-late-change-of-as-table.md).

## Test
`TableChangesTest`, of which all but `aLateChangeDoesNotReplaceANewerRow` fail without the fix. On real processes the first reproduction now ships all three books to the new address.

## Attacked
The first reproduction was run again on real processes, and held. `CrowdedInstantsTest` holds `joinAsOf` against a batch computation, with hundreds of changes of one row in a few instants, under moves and crashes.
That is with Kafka's timestamps; a table with a time field got no new test. The exception to PR32 is now noted beside that promise.
