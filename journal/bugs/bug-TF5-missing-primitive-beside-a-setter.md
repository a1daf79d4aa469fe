# TF5. A missing primitive could be read as 0 if its class had a setter or a creator

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of earlier fixes, who had written none of the code.
A class had a private `long kwh` behind a getter, and a setter for `meter`. The input `{"meter":"m"}` was counted with 0 kWh. Without that setter it was a dead letter.

## Cause
The fix of [TA2](bug-TA2-sound-json-inputs-refused.md) assumed that any setter or creator may have worked out any field behind a getter.
A first repair required the private fields that no code at all assigns. That missed an initializer, a constructor that Jackson never calls, a field that is not private, and a class with two setters for one field.

## Fix
Such a primitive may be absent only if it has come out as other than zero, or if code that Jackson calls can assign it (`JsonPrimitives`). `AssignedFields` follows the calls from the creator, the setters and the field's getter
through the class files of that package. A constant zero does not count as an assignment. Of two setters for one field, one must have been called.

Requiring every primitive would need no class files, but brings TA2 back for programs that the manual allows. Refusing every zero would make a dead letter of a length or a flag that is rightly zero.
A field that only another package's code assigns counts as not worked out, so its zero is a bad record; `@JsonSetter(nulls = Nulls.SKIP)` makes it optional.

## Test
`MissingPrimitiveTest` has each of those classes. `JsonInputsTest.oneThatIsWorkedOutNeedNotBeEvenIfItComesToZero` guards TA2.
