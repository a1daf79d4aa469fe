# A10. After a failover in mid-upgrade, old workers erased a field that the new code had added

**Fixed.** Rank 1, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
A new version added `cents` to a record. The first new worker committed 300 for a key and was killed. Its range went to an old worker, which wrote the record again without
the field, and after the upgrade the key had 100. The job was healthy. This was also reported as C4, which added that JSON should behave alike.

## Cause
A stored field that the reader lacked was taken for one that had been removed on purpose. So the old workers did not count as outdated, and `UpgradeRule` did not apply.

## Fix
`LostFields` is now part of `Compatibility.ofState`: code cannot read a writer that has a field which it lacks, unless an operator has given that field up. That makes the old workers
outdated as soon as the new code is put to work. It covers JSON, Protobuf and Avro too, through [their descriptions](bug-A1-fields-of-a-json-key.md). Code whose jar has earlier codecs, which describe nothing, counts as
lacking fields too. [K9](bug-K9-renamed-field.md) has the rules for giving a field up.

The cost is availability. Adding a field is now a one-way upgrade, so if every new worker dies, its ranges wait for another, and an old worker that is fenced cannot join again.
Going back takes `--abandon-state STATE.FIELD`. The rule is the controller's, so it does not hold while a controller of an earlier build leads.
Nor does it hold for JSON, Protobuf or Avro on a worker that runs an earlier build, or that such a controller admitted.

## Test
`UpgradeFailoverTest.oldWorkersDoNotGetTheKeysAndEraseTheField` and `FieldChangesTest.oldCodeCannotReadAWriterThatAddedAFieldUnlessThatIsGivenUp` fail without `LostFields`.
Run again on real processes, the keys waited for the next new worker, and kept their values.

## Attacked
The run under kills in [C1](bug-C1-failover-in-mid-upgrade.md) mixed workers and controllers of both builds, and held. So did a savepoint of the earlier build with some 2,700 entries held in its joins and time orders, and a job of that build
which was killed in mid-input and carried on by this one. What an earlier build's codecs leave unchecked is now listed as [U4](bug-U4-code-that-described-no-fields.md).
