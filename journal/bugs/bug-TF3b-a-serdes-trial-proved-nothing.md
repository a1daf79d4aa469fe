# TF3b, TF4b. The trial of a serde passed keys whose order differs in each JVM

**Fixed.** After a move, such keys began again with no state, and the job was healthy. They are holes in the fix of [TB1a](bug-TB1a-a-serdes-order-was-guessed.md).

## How it showed
Both were found in an outside test of 00a6ff5ef, on real processes.

- **TF3b.** The serializer left out empty values, and the first key's labels were empty. It passed the trial for good, and 39 of 39 other keys counted from 1 after a drain.
- **TF4b.** The key held a `LinkedHashMap`, and its accessor returned a `Map.copyOf` of that. 40 of 40 keys counted from 1.

## Cause
Two outputs that both lack the pair are equal, whatever the serializer does with orders. And `KeyParts` read fields, where a serializer calls accessors.

## Fix
A trial counts only if each element of the pair changes the bytes, and each of a map's values is tried. A key whose map is left out altogether passes, and proves nothing for later keys. `KeyParts` also looks at what a collection's accessor returns.

An accessor that copies enums still passes, which is [FT3](bug-FT3-an-accessor-copies-enums.md).

**What stays.** A copy that the serializer makes by itself cannot be seen from outside. Within one JVM it behaves like a `HashMap`, whose order every JVM shares. It belongs with [CT4b](bug-CT4b-a-serdes-map-in-two-orders.md).

## Test
`SerdeKeysTest.labelsThatTheSerializerLeavesOutProveNothing` and `aCopyThatAnAccessorMakesIsFound`.
