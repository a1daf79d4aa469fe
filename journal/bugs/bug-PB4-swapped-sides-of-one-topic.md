# PB4. An upgrade may swap a join's sides if both come from one topic

**Open.** An upgrade may swap the sides of an `intervalJoin` or `connect` if both come from one topic and have one codec. The stored records are then taken for the other side. Keep the sides in their order.

## How it showed
Found in an outside test of d85756c7. One topic had orders and payments, split by two filters. `orders.intervalJoin(payments)` was upgraded to the equivalent `payments.intervalJoin(orders)`, and none of 21 stored orders was paired.

## Cause
`Route.union` describes each side only by its senders, which are the same.

## What is left
A side needs an identity that does not come from its stage.

## Test
`ClosingCutTest.sidesThatComeFromOneTopicAreNotSwapped`.
