# V6. An upgrade that changed the type of a Protobuf field was accepted, and every stored value read as zero

**Fixed.** Rank 1, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested services, the warm-up, codecs and reads by name.
A sum was stored as an `int64`, and the new code declared a `double`. One key's totals were 100, 200, 300, 100.0.

## Cause
`ProtobufCodec.format()` is `protobuf` for every message. Protobuf takes a field of another wire type for an unknown one, so the trial decoded it without an error.

## Fix
The codec [describes its fields](bug-A1-fields-of-a-json-key.md) by number, name and type. An upgrade may widen an integer or rename a field. It is refused if it changes a type in another way, moves a name
to another number, or removes a field that has not been given up.

State of an earlier build has no description. So `decode` now also refuses a message, at any depth, that has an unknown field whose number it declares. The trial finds that, and a value that the trial missed blocks its range and is not overwritten.

The cost is that each decoded message's fields are walked once more, inputs included, and that such an input is now a bad record. Not covered: `protobuf-javalite`, which has no descriptors;
and, against state of an earlier build only, two types of one wire type, such as `int64` and `sint64`.

## Test
`DescribedFieldsTest.aProtobufFieldMayWidenButNotChangeItsType`, `aProtobufFieldMayBeRenamedButNotRenumbered` and `aProtobufFieldOfAnotherTypeIsNotReadAsZero`, and
`FieldChangesTest.describedFieldsAreComparedThroughATimeToLive`, fail without the fix. Run again on real processes, the upgrade was refused, and the totals were 100, 200, 300, 400.

## Attacked
A move into a `oneof` and a renumbered enum were both accepted, and are now refused: see [U2](bug-U2-changes-that-descriptions-missed.md). The lite runtime and state of an earlier build remain open as [U4](bug-U4-code-that-described-no-fields.md).
