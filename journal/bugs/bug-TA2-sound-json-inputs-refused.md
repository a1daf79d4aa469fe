# TA2. The new rules for JSON inputs refused sound records

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of earlier fixes, who had written none of the code.
Every record of a class whose constructor works out a field became a dead letter. A record with a field named as its class's private cached hash blocked its range.

## Cause
The fix of [TK5](bug-TK5-json-inputs-past-the-rules.md) took every field behind a getter for one that the sender must give, and every hidden field for a mistake.

## Fix
A field behind a getter need not be given if the class has a creator or a setter, which may have set it. Nor need a setter be called if the class has more properties than fields. A private field counts as hidden by mistake only if it has an accessor of its own name, or the class has no properties at all.
So a field of either kind that was meant to be read can still stay zero.

## Test
`JsonInputsTest.whatAClassWorksOutForItselfIsNoneOfTheSendersBusiness`. Run again on real processes, all records of both classes were counted.

## Attacked
A new tester found that an unrelated setter let a missing primitive count as 0, which is [TF5](bug-TF5-missing-primitive-beside-a-setter.md). The first case held.
