# A7. `JsonCodec` committed state that it could not read, which blocked the range and every upgrade

**Fixed.** Rank 3, outage.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
A search term that ended in half an emoji became the key of a map in state. That key's next event blocked its range, and `upgrade` was refused because its trial could not decode the cell either.
A sum of over 1,000 digits and a map's key of 60,000 characters did the same.

## Cause
Jackson writes names, numbers and strings that its own parser refuses.

## Fix
`encode` reads the tokens that it has written, and throws `BadRecordException` if the parser refuses one. The event goes to the dead letters, and nothing is stored.
`--skip-trial STATE` lets an upgrade past a cell that is stored already. Such a cell still blocks its own key's next event, until a codec can read it or an [edited export](../../docs/importing-state.md) replaces it.

Reading such names instead was tried, but Jackson's parser of text refuses them as that of bytes does.

The cost is one pass of the parser for each value that is written. A codec does not know where its bytes go, so such a value can no longer be published either. If a window gives one as its result, that
blocks the range, as any bad record after a window does.

## Test
`JsonCodecTest.writesNoMapWhoseKeyEndsInHalfAnEmoji` and `writesNothingThatItsParserWouldRefuse` fail without the fix. `FieldChangesTest.anOperatorCanAcceptCellsThatCannotBeRead` holds the option. Run again on real processes, the one event became a dead letter, the others were counted, and the upgrade was accepted.

## Attacked
Twenty awkward values were written and read back, such as infinities, huge exponents, halves of surrogate pairs and NUL in names. None was written and then found unreadable.
But sound records were refused for names that hash alike, and a very deep value blocked its range, which is [Z5](bug-Z5-json-names-that-hash-alike.md).
