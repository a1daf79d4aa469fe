# U2. An upgrade could still lose or misread values through a oneof, a Protobuf enum or a JSON set

**Fixed.** Rank 2, lost data.

## How it showed
Found by a reviewer who attacked the fixes of [A1](bug-A1-fields-of-a-json-key.md), [V6](bug-V6-type-of-a-protobuf-field.md) and [V8](bug-V8-field-of-a-set-element.md).
Four changes were accepted. Two stored Protobuf fields were put into one `oneof`, whose parser keeps only the last. A constant was inserted into a Protobuf enum, so that stored numbers meant other constants.
A JSON `List` became a `Set`, which drops repeats. A field was given up that told the elements of a JSON `Set` apart, which merges them.

## Cause
The [descriptions](bug-A1-fields-of-a-json-key.md) had no oneofs and no constants, and called every collection a list.

## Fix
They now have all three, and `RecordFormat` compares them. An enum may still gain and lose constants, in a key too. The cost is longer descriptions, and that a JSON set cannot become a list under the same name, although that is harmless.

## Test
In `DescribedFieldsTest`, `storedProtobufFieldsCannotBePutIntoOneOneof`, `aProtobufEnumMayGainAndLoseConstantsButNotRenumberThem`, `aJsonListCannotBecomeASetWhichWouldDropItsRepeats` and
`aFieldOfAJsonSetsElementsTellsThemApart` fail without the fix.

## Attacked
Arrays, collections and nested lists were refused as sets, and so was a map whose keys became numbers. A repeated Protobuf field could become a map, which is [Z9](bug-Z9-protobuf-list-becomes-a-map.md).
A JSON `Set` of decimals can still become a `TreeSet`, which takes 1.0 and 1.00 for one element.
