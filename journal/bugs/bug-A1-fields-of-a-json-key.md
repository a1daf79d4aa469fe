# A1. An upgrade that changed the fields of a JSON key was accepted, and every key started from nothing

**Fixed.** Rank 1, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
A job counted by a `Route(from, to)` in JSON. A new version declared the two fields in the other order, and one route's counts were 1, 2, 3, 1.

## Cause
`JsonCodec.format()` is `json` for every type, so the schema said nothing about fields. The trial of stored cells decoded a stage's key, but did not encode it again.

## Fix
A codec can now list its fields, in `Codec.describeFields()`, and those for JSON, Protobuf and Avro do. The schema keeps the lists beside the formats. The formats' names stay as they were, so old savepoints and old controllers still accept the code.
The list of a key that the job's own codec writes, for an internal topic or a map, must never change. The lists of values are compared as those of `Codecs.record` are.

The trial now also encodes each sampled key of an internal topic again, even if its state is not declared. That finds what no list shows, such as a mapper's new setting, and it is the only check against
state of an earlier build, which has no lists. It is a sample, but such a change alters nearly every key.

Two more holes had the same cause. An Avro decimal could change its scale, which is now in its list. And one part that named no format, such as `Codecs.BYTES`, switched off the check of a whole join; `Codec.parts()` now lets each part be checked alone.

The cost is the size of the lists, which every worker's entry in the control log carries, and that harmless changes to a key's type, such as a new enum constant, are refused too. A JSON *value* of an earlier
build, or of a jar with an earlier `tidewater-codecs`, has no list to compare with, so a field that is renamed in the very step to this build is not noticed.

## Test
`FieldChangesTest.theFieldsOfAKeyCannotChangeEvenInTheirOrder`, `theTrialFindsAKeyThatIsNowEncodedDifferentlyAlthoughItsStateIsNotDeclared` and `aPartThatNamesNoFormatDoesNotSwitchOffTheCheckOfTheOthers` each fail
without their part of the fix. `DescribedFieldsTest` holds the real codecs' lists. Run again on real processes, the upgrade was refused, and the counts were 1, 2, 3, 4.

## Attacked
The trial of keys refused a sound job with a set in its key, with no way out, which is [U1](bug-U1-sound-keys-refused.md). A JSON list could become a set, which is [U2](bug-U2-changes-that-descriptions-missed.md).
State with no description remains open as [U4](bug-U4-code-that-described-no-fields.md). A savepoint of the earlier build with JSON state and JSON records between stages restored with right answers.
