# GR1. Sound records were rejected if their number of partitions had lasted only a moment

**Fixed.** Rank 2, wrong answer.

## How it showed
An input went from 4 partitions to 6 to 12 between two looks. About a dozen records of a producer that had learnt 6 went to the dead letters on each worker before the job blocked.

## Cause
A worker blocked only once its rejected keys fitted one number beyond chance. Reading that code showed a second loss: a missed number counted no sooner than the latest growth did.
After a further growth, or a first missed number, the records that had been held were before that offset, and so were rejected.

## Fix
The first record that fits a number in doubt blocks its range, until an operator gives the numbers. A missed number counts from the growth that passed over it. [The options](../decisions/growing-inputs.md#a-number-that-may-have-been-missed) are in the decision.

## Test
`GrowingInputTest.aProducerThatGoesByANumberWhichCameAndWentUnseenBlocksItsRangesUntilThatIsTakenUp` and `twoNumbersThatComeToLightAfterAFurtherGrowthLoseNoRecord`, each with a planted bug. `simulate --job GROWTH` has brief numbers among its faults.
