# G8. An output's second, deeper loss went unnoticed

**Fixed.** Rank 3, lost data.

## How it showed
Found by a reviewer who attacked the fix of [K27](bug-K27-lost-output-tail.md).
In the simulator, an idle output lost its last result, an operator accepted that, and it then lost the one before. The job was healthy.

## Cause
A publisher keeps only its furthest receipt for a leader ([K27](bug-K27-lost-output-tail.md)). Once that was lost, nothing stood for the records before it.

## Fix
The leader now asks for the confirmed end of each partition that has had a loss, and watches that. It costs a search and a record in the control log for each loss and leader. A second loss within a few seconds of the first is reported as part of it.

## Test
`LostTailsTest.aDeeperLossAfterAnAcceptedOneIsReported` found no problem in the status without the fix.

## Attacked
With the fix taken out, its test failed. In the simulator, a third loss was reported too. So was a second one after every node had restarted, one while all were down, and one after the output had grown again.
