# PB5. An import took an export for code whose join had its sides swapped

**Fixed.** Wrong answers.

## How it showed
Found in an outside test of d85756c7. The export of `orders.intervalJoin(payments)` was imported with `payments.intervalJoin(orders)`. None of 21 stored orders found its payment.

## Cause
`EarlierWriters` gave each exported writer the importing code's sides before it compared them.

## Fix
It first asks `GraphDiff.swappedSides`, which goes by topics too, so an import may still rename the stages that feed a join.

## Test
`ImportedFieldsTest.theSidesOfAJoinCannotBeSwapped`.

## Cost
None at run time.
