# K66. Changes to fault tests that no second reader has checked

**Open.** Rank check, weak check. Of the 26 commits that changed tests between `40240f7` and `6bfbb9f`, most have had no second reader, so one may have loosened a check. Read them before you rely on a test that they touched.

## How it showed
It was found by reading [the record of such checks](changed-tests.md), which stops at `40240f7` but for `a48038d`.

## Cause
The rule that somebody else checks a changed test is kept by hand.

## Fix
`5d955d3` has since been read: it keeps what `default-compaction` is for, and loses only the rolling of other topics. The rest must be read in the same way.

## Test
There is none. No test can show that a change has not been read.
