# FY2. A hand-written stage waits at a key's unread field even if it uses neither the key nor state

**Open.** It blocks until the key's type declares or ignores the field. No answer is wrong. Only new stages are concerned.

## How it showed
It was found in an outside test of 0b9c8f581, as a cost of the fix of [PB1a](bug-PB1a-keys-with-an-unread-field-merge.md). A function passed values on, and its JSON keys had a field that their type lacked. Every partition blocked at once, in 2 of 2 runs. 47b3386f1 gave all results.

## Cause
Nothing says beforehand whether a hand-written function uses state, so its stage is re-keyed. The front cannot tell that the merged key will make no difference. A cure would have the front pass the field's name on, and the stage wait at its first use of state.

## Test
`UnreadKeyFieldsTest.aFunctionThatUsesNeitherKeyNorStateDoesNotWait` is expected to fail.

## A way around it
Put `@JsonIgnoreProperties(ignoreUnknown = true)` on the key's type.
