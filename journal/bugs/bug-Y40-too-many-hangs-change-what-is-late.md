# Y40. After more than 256 hangs, the ranges of a partition differed on which events were late

**Fixed.** Rank 2, wrong answer.

## How it showed
Suspected by a reader of the fix of [Y30](bug-Y30-ranges-differ-after-a-hang.md), and shown in the simulator by a developer.
Two workers shared a partition, and the function hung on 257 records before it used its context. One range stayed blocked at the first, and the other passed them without their times.
After an upgrade the first range read the first record's time, and found its 16 older events late. The other had counted its 4. The job was healthy.

## Cause
The control state keeps at most 256 hung calls, and dropped the oldest to make room. With it went the decision that its record gives no time.

## Fix
The oldest call is now retried instead, which leaves that decision. Such decisions have a limit of their own, also 256, and none is dropped before every range is past its record.
At that limit no more are made. The ranges wait before the next record that hangs, and `status` says why. An upgrade, or a retry or a skip of the earlier records, makes room.

It costs availability: from the 257th such record on, a hang stops its whole partition. No format has changed.

## Test
`DeadlyDryCallsTest.rangesAgreeOnWhatIsLateAfterMoreHangsThanTheLogKeeps` has 16 of 20 events late without the fix, and none with it.

## Attacked
A new tester, on real processes, had 12 records hang in a row, which held. The limit of 256 was not reached.
