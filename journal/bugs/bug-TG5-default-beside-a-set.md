# TG5. JSON state with a getter's default and a set blocked its range

**Fixed.** Rank 3, outage.

## How it showed
Found by a tester of the fix of [TF1](bug-TF1-getter-with-a-default.md), who had written none of the code. A sound job blocked or not by the order of its set's elements.

## Cause
That fix compared two writings of the whole object, whose sets were in different orders.

## Fix
That of [TG1](bug-TG1-null-that-came-back-as-a-default.md).

The tester also showed a cost of [TF3](bug-TF3-order-lost-behind-an-interface.md): a comparator in a field that is declared as a `Map` is refused even if it changes no answer, since the codec cannot tell. Leave it out.

## Test
`JsonLossesTest.onlyTheGetterExcusesANull` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held.
