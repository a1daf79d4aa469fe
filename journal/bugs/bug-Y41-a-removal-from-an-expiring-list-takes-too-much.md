# Y41. A removal from a list with a time to live took elements that an earlier event should still see

**Fixed.** Rank 2, wrong answer.

## How it showed
Suspected by a tester who read the code, and shown in the test kit by a developer. A list had a time to live of 40 in event time, and elements from the times 0 and 20.
An event at 45 called `removeFirst(1)`, which for it meant the element from 20. The next event, at 30 and not late, saw an empty list. The element from 0 lives until 40, and nobody had removed it. PR36 forbids that.

## Cause
`removeFirst` and `removeLast` deleted all from one end of the list to the last element that they counted. That included the elements that had expired for the call, and so were not counted.

## Fix
They spare an element that has expired for the call but not by the watermark. The list can then have gaps in its positions, which its sweep now allows for.

It costs one more small write for each stretch of such elements. The layout has not changed, but an earlier build could leave the expired elements behind a gap undeleted.

## Test
`TtlTest.aRemovalFromAListSparesWhatOnlyEarlierEventsSee` fails without the fix.

## Attacked
A new tester, on real processes, held 15,400 operations out of order against a model, with a kill, a rescale, an export and an import. All were right, and nothing was left unswept.
