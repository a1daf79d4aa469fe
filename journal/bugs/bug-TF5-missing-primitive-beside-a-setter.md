# TF5. A missing primitive can be read as 0 if its class has a setter or a creator

**Open.** Rank 2, wrong answer. If a JSON input's class has a setter or a creator, a record that lacks a primitive with no setter of its own is read with 0 for it, unless that field is private and no code assigns it. Use a Java record, or mark the field `@JsonProperty`.

## How it showed
Found by a tester of earlier fixes, who had written none of the code.
A class had a private `long kwh` behind a getter, and a setter for `meter`. The input `{"meter":"m"}` was counted with 0 kWh. Without that setter it was a dead letter.

## Cause
The fix of [TA2](bug-TA2-sound-json-inputs-refused.md) assumed that any setter or creator may have worked out any field behind a getter.

## Fix
Fixed for the class that showed it. `UnassignedFields` reads the class files of an input's class and of those nested with it. A private field that none of them assigns can only be filled by Jackson, so the sender must give it.
That costs one reading of those files in each process. A field that another class sets by reflection is now required too; `@JsonSetter(nulls = Nulls.SKIP)` makes it optional.

What is left is a field that some code does assign, such as an initializer or a constructor that Jackson never calls, or one that is not private. So is a class whose file cannot be read, or has a string with the field's name.
So is the other case of TA2: no setter is required in a class with more properties than fields.

The value cannot tell these from sound inputs, since a field that is worked out may come to 0. Nor can a missing assignment, since a setter may raise a flag only for some values. Refusing them all would bring TA2 back.
Following the calls from the constructor and the setters that Jackson uses would settle more cases, including the one in the test. That has not been built.

## Test
`JsonInputsTest.aPrimitiveThatNoCodeAssignsMustBeGivenDespiteASetterOrACreator` fails without the fix, and `oneThatIsWorkedOutNeedNotBeEvenIfItComesToZero` guards TA2.
`MissingPrimitiveTest.aPrimitiveThatOnlyAnUnusedConstructorAssignsMustBeGiven` is expected to fail.

## Attacked
A new tester, on real processes, reran the first case, which held.
