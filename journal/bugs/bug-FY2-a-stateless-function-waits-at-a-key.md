# FY2. A hand-written stage waits at a key's unread field even if it uses neither the key nor state

**Fixed.** It blocked until the key's type declared or ignored the field. No answer was wrong, and no release has it.

## How it showed
It was found in an outside test of 0b9c8f581, as a cost of the fix of [PB1a](bug-PB1a-keys-with-an-unread-field-merge.md). A function passed values on, and its JSON keys had a field that their type lacked. Every partition blocked at once, in 2 of 2 runs. 47b3386f1 gave all results.

## Cause
Nothing says beforehand whether a hand-written function uses state, so its stage is re-keyed. The front cannot tell that the merged key will make no difference. A cure would have the front pass the field's name on, and the stage wait at its first use of state.

## Fix
The front of a stage that declares no state and no timers passes the record on. That record has its sender's bytes, so the stage itself asks the codec, when a call first uses state or sends its key to an internal topic or an upsert.

A front of declared state still waits, since a savepoint can then be taken for an import. To try the function in the front would have repeated its effects for every such record.

The stage asks even behind such a front, which may have had other code when it passed the record. So a key that is not spelt as the codec would is parsed once more. Nothing was timed.

## Test
`UnreadKeyFieldsTest.aFunctionThatUsesNeitherKeyNorStateDoesNotWait`, and the two after it.
