# X2. A move held requests back for 11.5 s after a change of leader, or a fence elsewhere

**Fixed.** Rank 3, broken promise.

## How it showed
It was found by a reviewer, in an attack on [V3](bug-V3-old-request-after-a-move.md), whose fix caused it. A job with a quick service was rescaled just after its controller had restarted, and its next request waited for 9.75 s.
A range that moved between two sound workers, just after a third had failed, waited too.

## Cause
Every range that began went by the last fence of any owner, and a new leader takes its own start for one.

## Fix
An owner that hands a range over has waited for its requests, so the handover says only when an earlier owner of those very keys was fenced. The controller's time counts only for a predecessor that sent no handover.

It costs nothing. A move whose handover is lost within that time still waits.

## Test
`OpenRequestsTest.aMoveJustAfterAChangeOfLeaderHoldsNoRequestBack` and `norDoesOneJustAfterAnotherRangesOwnerWasFenced` fail without the fix. `aMoveAfterAFailoverPassesTheWaitOn` has the wait that must stay.

## Attacked
With the fix taken out, its two tests failed, and with no wait passed on in a handover the third did. The wait after a failover also outlasted a rescale to three workers and one back to a single worker.
