# GR2. After a growth, some misplaced records were counted

**Fixed.** Rank 2, wrong answer.

## How it showed
A new test put a stray into a new partition and waited for its dead letter. The job's function was called for it instead.

## Cause
One range takes each partition's strays, and it checked only that the key's home was its own. In a new partition that holds for one stray in as many as there are homes.

## Fix
A record from outside a range's home partition must also fit one of the topic's numbers.

## Test
`GrowingInputTest.noStrayBlocksAGrowthThatWasAnnounced`, with a planted bug. The simulator's checker lets a stray be counted or rejected, since one can fit by luck, so it had not noticed.
