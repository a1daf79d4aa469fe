# Z3. A service whose handler consumed its request was asked twice, and the second answer counted

**Fixed.** Rank 2, wrong answer.

## How it showed
It was found by a reviewer, in an attack on [V9](bug-V9-answers-and-encodings.md), whose fix caused it. A request was a `ByteBuffer`, which its handler read. The handler was then called again with the empty buffer, and the function got that answer.

## Cause
A reply was matched with the hash that its request had had, even for a call that was parked and waiting for just that reply.

## Fix
A parked call takes the reply that it wakes up to, with no matching. This costs nothing.

A call that has to be run again, as every call is in the test kit, still cannot match a request that its handler has changed. It fails and says why, as it did before V9.

## Test
`ParkedCallTest.aHandlerThatConsumesItsRequestIsAskedOnce` gets an empty answer without the fix.

## Attacked
The test fails when the reply is matched again. Reading found nothing more.
