# GR5. After a growth, a range that read its input again could take a key's later record first

**Fixed.** Rank 2, wrong answer.

## How it showed
It was found by reading, while gates were made to open for good.

## Cause
A range takes back its turns and reads again if a record in its queue has hung another worker. Its gates stayed as far open as they were. So the earlier source stopped before that record, while a later one went on.

## Fix
Taking back the turns shuts the gates, and they ask again.

## Test
`InputFetcherTest.aLaterGenerationWaitsAgainWhenItsRangeRereadsAnEarlierOne`.
