# FT3. A serde that does not sort passes its trial if a key's accessor copies a set of enums

**Open.** Wrong answer, while the job is healthy. Found in an outside test of 7ed8bc4dd. 00a6ff5ef has it too.

## How it showed
A key's accessor returned `Set.copyOf` of its enums, and Jackson wrote that as it iterated. After a drain, 40 of 40 keys counted from 1.

## Cause
[The trial](bug-TF3b-a-serdes-trial-proved-nothing.md) gives the serializer a key with two elements in both orders. The field then has two orders, but the accessor's copy has one, unless the constants' hashes collide. So the bytes are equal, and the serializer seems to sort.

## A fix that was taken back
25ac3d730 counted a trial only if every unstable copy had two orders. An outside test of 440d74830 found two faults in that.

- **FU1.** It missed a wrapped `HashSet`, whose two constants are in their own order half of the time.
- **FU2.** It stopped a job whose serde does sort, and which is right today, on each worker where no two constants collided.

Within one JVM, a copy that has only one order cannot tell the two serializers apart. A fix must compare the bytes of two JVMs.

## Test
`SerdeAccessorsTest` is expected to fail.

## A way around it
Have the serializer sort, as the manual says, or return an `EnumSet`.
