# U4. An upgrade is not checked against code that described no fields

**Open.** Rank 2, lost data. A renamed or retyped field of JSON or Protobuf state, a swapped join or a state that was abandoned and is declared again goes unnoticed in the step from an earlier release to this one, and fields are never compared with `protobuf-javalite` or a custom JSON serializer. Move to this release with your job unchanged, and change it afterwards; keep state in `Codecs.record`, plain JSON types or `protobuf-java`.

## How it showed
Code with any fields at all is accepted after a writer of the earlier build whose format is `json`.

## Cause
The checks of [A1](bug-A1-fields-of-a-json-key.md), [V6](bug-V6-type-of-a-protobuf-field.md), [A9](bug-A9-sides-of-a-join.md) and [A10](bug-A10-old-workers-erase-a-new-field.md) compare descriptions. The earlier build stored none,
the lite runtime has no descriptors, and a custom serializer need not say what it writes.

## Fix
Having the trial decode each sampled value and encode it again was weighed, and not built. An `int64` that is read as an `sint64`, and a join whose sides have one type, give the same bytes again, so it would miss them.
It would find a renamed JSON field. But such a cell looks just like one with a field that the job dropped long ago, so it would also refuse sound savepoints, as the same check of keys [did](bug-U1-sound-keys-refused.md).

The direction is to refuse code that has descriptions after code that had none, unless its build is the same or an operator says that its types are. For the lite runtime, a decoded message could be refused if it has unknown fields.

## Test
`FieldChangesTest.aFieldIsNotErasedInTheStepFromCodeThatDescribedNone` is expected to fail.
