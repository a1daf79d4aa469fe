# U4. An upgrade is not checked against code that described no fields

**Fixed.** Rank 2, lost data.

## How it showed
Found by a reviewer who attacked the fixes of [A1](bug-A1-fields-of-a-json-key.md), [A9](bug-A9-sides-of-a-join.md), [A10](bug-A10-old-workers-erase-a-new-field.md) and [V6](bug-V6-type-of-a-protobuf-field.md).
Code with any fields at all is accepted after a writer of the earlier build whose format is `json`.

## Cause
The checks of [A1](bug-A1-fields-of-a-json-key.md), [V6](bug-V6-type-of-a-protobuf-field.md), [A9](bug-A9-sides-of-a-join.md) and [A10](bug-A10-old-workers-erase-a-new-field.md) compare descriptions. The earlier build stored none,
the lite runtime has no descriptors, and a custom serializer need not say what it writes.

## Fix
Code that describes the fields of a state or an internal topic is refused after code that did not, unless an operator gives `--same-fields NAME`. That is needed once, since later code is compared with the code that was vouched for.
Descriptions come from the codecs in the job's jar, so the earlier jar itself needs no option, whether it is upgraded in place or starts from a savepoint.
A jar that still describes nothing is held to the trial's [new rule](bug-K37-unchecked-state.md) that it must write again all that it reads, which finds most renamed fields of JSON.

It costs an option, for an unchanged job too once it is rebuilt, and one field in the schema.

The sides of a join are described by the node's own `api`, so every job with a join has them, changed or not. A running job knows the build that was last at work. It refuses any other build that has a join, or that declares
a state which was abandoned, until an operator vouches for it (`EarlierRelease`). A savepoint does not name its build, so a start from one of an earlier release needs that word even for an unchanged job. That is the cost, and only jobs with such a join or state pay it, once.

A lite message is now described by reflection on its generated class (`LiteFields`): numbers, names, types, enums' constants, and whether a whole number is plain, zigzag or fixed. A second description adds its oneofs, from the getters for their cases, and its unsigned numbers and those in maps,
by parsing a probe and writing it again. The first is kept, so that keys which were described without the second still compare; values need `--same-fields` once for that step.
`uint64` is listed as `int64`, and `sfixed` as `fixed`. Each pair writes the same bytes for every Java value, so a change between them loses nothing. So that a lite `uint32` can still become a `uint64`, it may now be widened to an `int64` too.

## Test
`FieldChangesTest.aFieldIsNotErasedInTheStepFromCodeThatDescribedNone` was an expected failure before the fix. `theStepFromCodeThatDescribedNoFieldsIsVouchedForOnceAndTheSameJarNeedsNothing` has the way out. `LiteFieldsTest` has the lite runtime.
`aRunningJobOfAnEarlierReleaseTakesAChangedJoinOnlyIfItIsVouchedFor` and `norDoesItLetChangedCodeDeclareAStateThatItHasAbandoned` have the running job.
`theSidesOfAJoinAreNotSwappedInTheStepFromCodeThatDescribedNone` was an expected failure before the fix. `OldSavepointsTest.aJoinIsNotRestoredUntilAnOperatorVouchesForItsSides` has a real savepoint of 0.1, and the other tests of that class have the way out.
No generated class in the tests' libraries has a map of numbers. That was checked by hand: a message with seven kinds of map and a oneof, generated by `protoc` 4.36.2 for each runtime, had the same description in both, but for `sfixed`.

## Attacked
The tests fail when the refusal is taken out.

On real processes, jobs with state of `6bfbb9f` and `8f8842b8` were stopped, and went on with this build and no option. So did `metering` of `6bfbb9f`, which also started from its savepoint with no `--same-fields`.
From an old savepoint, a job with a hand-written codec was refused and one with undeclared state blocked, until each had the option that its message names. Both then had the right counts.
That keeps PR67: the savepoint is restored. A changed job and an unchanged one look alike there, since the savepoint does not name its build, so doing without the word would bring this bug back.
