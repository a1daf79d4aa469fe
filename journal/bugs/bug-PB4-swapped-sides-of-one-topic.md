# PB4. An upgrade could swap a join's sides if both came from one topic

**Fixed.** Where nothing tells the sides of an `intervalJoin` or `connect` apart, another jar needs `--same-fields STAGE`, which says that they are in their order.

## How it showed
Found in an outside test of d85756c7. One topic had orders and payments, split by two filters. `orders.intervalJoin(payments)` was upgraded to the equivalent `payments.intervalJoin(orders)`, and none of 21 stored orders was paired.

## Cause
`Route.union` describes each side only by its senders, which are the same. Equal descriptions were taken for equal sides.

## Fix
Only two lambdas tell such sides apart, and a lambda has no identity from one build to the next. The swapped job and one whose filters were both edited have the same graph, codecs and stored bytes.
So `Sides.doubtAbout` asks for the word that a hand-written codec needs, before the new code has any keys. It asks only if the sides share a topic and two of the stage's codecs read each other whole.
A stream and its table are not asked about, nor is a new stage, nor a jar that has been at work. An import records no build, so a start from one is asked.

Hashing the filters' code was weighed. Java does not lead from a lambda to its code, and a hash of the enclosing class changes with any edit. Names for sides would be a new API that no stored job has.

## Test
`LikeSidesTest`.

## Cost
One more option in each upgrade of such a job. The leader compares schemas once for each new build's trial, whatever the numbers of workers and partitions.
