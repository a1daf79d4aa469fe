# U3. A field that was given up could come back where its type was used a second time

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a reviewer who attacked the fix of [K9](bug-K9-renamed-field.md).
A record had two fields of one type, and an upgrade gave up a field of that type. Later code had the field again in the second place only. It was accepted, and would have shown old values for the keys that had not been written meanwhile.

## Cause
A field of a type that is used twice is given up by the first path to it, and `LostFields` looked for a return under that path alone.

## Fix
It now also refuses a field at any other path where a writer had it, if that field was given up. It costs nothing but the refusal.

## Test
`FieldChangesTest.aFieldThatWasGivenUpCannotComeBackWhereItsTypeWasUsedASecondTime` fails without the fix.

## Attacked
The field was also refused when it came back inside a list, inside a map, and together with a parent that had been given up later. Code that had given it up in the first place only was still accepted beside itself.
