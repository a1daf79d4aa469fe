# TL5. BK3's fix let a file of offsets silently empty a table

**Fixed.** Rank 2, wrong answer. No release had it.

## How it showed
Found in an outside test of the fixes for table loads. A topic was read only for `reduce(...).asTable()`. An old consumer's offsets named it, so 100 of 100 orders got no row.

## Cause
We took a topic's being in a file or a group for the operator's wish. But an old consumer's offsets name its tables too.

## Fix
Any `--start` that skips records is refused for a stream that also makes a table, until it names that topic.

## Test
`StartWithoutATopicTest.offsetsHoldForAStreamThatAlsoMakesATableOnceThatIsNamed`.
