# K37. An upgrade can misread state that is not declared, or whose format changed under the same name

**Open.** Rank 2, wrong answer. An upgrade is accepted although it renames or retypes a field of state that is not in `keeping(...)`, or changes a hand-written codec without changing its `format()`, and stored values are then misread or erased. Declare all state, and give each layout of your own codecs a new format name.

## How it showed
A field of an undeclared record is renamed. The new worker is admitted, and every key's value starts from zero.

## Cause
The schema holds only what the job declares, and takes a format's name at its word. The trial decodes only a sample of the declared state.

## Fix
The part that concerns the built-in codecs is fixed: the fields of declared JSON, Protobuf and Avro [are now compared](bug-A1-fields-of-a-json-key.md), and the keys of undeclared state are tried.
Nothing has been tried for the rest. The direction is to have the trial refuse new code when it meets a cell of a state that is neither declared nor abandoned. That would refuse every upgrade of such a job once, and the first
declaration would still have nothing to be compared with. The same bytes with another meaning cannot be detected at all.

Refusing was weighed again, and left. A savepoint of an earlier release with undeclared state would no longer restore, and an operator could only wave the refusal through, since nothing is there to compare.
A real fix has workers report each undeclared state's format when they first write it, before that is committed, so that the control log has it.

## Test
`RecordUpgradeTest.aFieldOfUndeclaredStateIsNotErasedByAnUpgrade` is expected to fail.
