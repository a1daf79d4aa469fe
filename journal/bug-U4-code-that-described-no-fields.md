# U4. An upgrade is not checked against code that described no fields

**Open.** Rank 2, lost data. A swapped join or a state that was abandoned and is declared again goes unnoticed in a start from a savepoint of an earlier release, and with `protobuf-javalite` so does a change to a `oneof` or to how a map's numbers are written. Move to this release with your job unchanged, and change it afterwards; keep such Protobuf state in `protobuf-java`.

## How it showed
Code with any fields at all is accepted after a writer of the earlier build whose format is `json`.

## Cause
The checks of [A1](bug-A1-fields-of-a-json-key.md), [V6](bug-V6-type-of-a-protobuf-field.md), [A9](bug-A9-sides-of-a-join.md) and [A10](bug-A10-old-workers-erase-a-new-field.md) compare descriptions. The earlier build stored none,
the lite runtime has no descriptors, and a custom serializer need not say what it writes.

## Fix
Partly fixed. Code that describes the fields of a state or an internal topic is refused after code that did not, unless an operator gives `--same-fields NAME`. That is needed once, since later code is compared with the code that was vouched for.
Descriptions come from the codecs in the job's jar, so the earlier jar itself needs no option, whether it is upgraded in place or starts from a savepoint.
A jar that still describes nothing is held to the trial's [new rule](bug-K37-unchecked-state.md) that it must write again all that it reads, which finds most renamed fields of JSON.

It costs an option, for an unchanged job too once it is rebuilt, and one field in the schema.

The sides of a join are described by the node's own `api`, so every job with a join has them, changed or not. A running job knows the build that was last at work. It refuses any other build that has a join, or that declares
a state which was abandoned, until an operator vouches for it (`EarlierRelease`). A savepoint does not name its build, so there the same refusal would stop unchanged jobs too, and it was left out.

A lite message is now described by reflection on its generated class (`LiteFields`): numbers, names, types, enums' constants, and whether a whole number is plain, zigzag or fixed. That does not show a `oneof`, an unsigned number,
or how a map's numbers are written.

## Test
`FieldChangesTest.aFieldIsNotErasedInTheStepFromCodeThatDescribedNone` was an expected failure before the fix. `theStepFromCodeThatDescribedNoFieldsIsVouchedForOnceAndTheSameJarNeedsNothing` has the way out. `LiteFieldsTest` has the lite runtime.
`aRunningJobOfAnEarlierReleaseTakesAChangedJoinOnlyIfItIsVouchedFor` and `norDoesItLetChangedCodeDeclareAStateThatItHasAbandoned` have the running job.
`theSidesOfAJoinAreNotSwappedInTheStepFromCodeThatDescribedNone` is expected to fail.

## Attacked
The tests fail when the refusal is taken out.
