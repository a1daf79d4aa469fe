# TC1. A key's processing-time timers saw the watermark go back

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of timers and event time, who had written none of the code. A key had two periodic timers whose calls waited for a service, and idleness moved the watermark.
After a pause of 0.8 s one timer saw a watermark that was 1.1 s behind what the other had just seen. That happened in 8 of 410 calls. PR35 says that it never goes back.

## Cause
While processing-time timers are pending, the watermark that calls see stands still, but that of the range's commits moves on.
A key of a merged range can be ahead of its range, so a timer is shown at least its key's own watermark. That was taken from the last commit.
A timer that was found late therefore saw the newer watermark, and one that had been found earlier, and fired after it, saw the older.
The first also saw a watermark that had passed event-time timers which had yet to fire.

## Fix
A key's own watermark is taken from the checkpoint at which its epoch began. That is all that a merge needs, and it does not move. To raise the earlier timers to the commit's watermark instead would have left the second fault.
It costs nothing, and no format has changed.

## Test
`WaitingTimersTest.theWatermarkThatAKeySeesNeverGoesBack` and `itPassesNoEventTimeTimerThatHasYetToFire` fail without the fix.

## Attacked
A new tester, on real processes, checked 5,893 calls through pauses, kills, splits and merges. No watermark went back or passed a timer that had not fired.
