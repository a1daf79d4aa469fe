# Z9. An upgrade could turn a repeated Protobuf field into a map, which drops repeats

**Fixed.** Rank 2, lost data.

## How it showed
It was found by a reviewer, in an attack on [U2](bug-U2-changes-that-descriptions-missed.md). A field `repeated Entry charges`, whose entries had the fields 1 and 2, could become `map<int64, int64> charges`.
The bytes are the same, but a map keeps only the last entry of each key.

## Cause
Both were described as a list of messages.

## Fix
The description marks each repeated message as a list or a map, and `RecordFormat` refuses a map where a list is stored. Keys are compared without the marks, so existing ones are still accepted.

It costs a few more characters in a description. State that only codecs without the marks have written is not protected.

## Test
`DescribedFieldsTest.aProtobufListCannotBecomeAMapWhichWouldDropItsRepeats`. Without the fix that change met no obstacle. `theDescriptionsNeverChange` gained the two marks.

## Attacked
With the fix taken out, its test failed. The change was refused inside a repeated message too, with the field and its entry renamed. The renaming alone was accepted.
