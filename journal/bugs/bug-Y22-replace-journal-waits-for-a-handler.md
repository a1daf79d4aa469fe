# Y22. A lost journal could not be replaced while a handler hung

**Fixed.** Rank 3, outage.

## How it showed
Found by a reviewer who attacked the fix of [V3](bug-V3-old-request-after-a-move.md).
In the simulator a request's handler never ended, and then the journal was lost. `replace-journal` never finished. `status` said both "do not stop any worker" and "restart this worker".
After a restart the only way on is `--go-back`, which may publish results twice.

## Cause
The fix of [V3](bug-V3-old-request-after-a-move.md) made every release wait for open requests without a limit, and a worker releases its ranges to replace the journal.

## Fix
That release does not wait. If a request is open, the range's last checkpoint states the bound, and the next owner waits that out as it does after a fence. A handler that outlasts its timeout can then be overtaken, which is what is left of V3.

It does not cover a range that was already waiting to move when the journal was lost. That one still waits for its handler.

## Test
`LongRequestsTest.theJournalIsReplacedWithoutARestartWhichWouldRepeatResults` fails without the fix. It also checks that no request is made within the old one's timeout.
