# TA5. A job that came from an earlier build never had its clock noted

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of earlier fixes, who had written none of the code.
A job with a time to live was moved to this build, workers first. A later upgrade that changed the clock was accepted, and live state was deleted, as in TO4.

## Cause
The old controller admitted the new workers, and skipped the clock in their schema. Nothing notes it until another worker is put to work.

## Fix
While no writer of a running job has noted a state's clock, other code than the running one is refused until an operator gives `--same-fields STATE.ttl`, which the refusal names. That costs the option once.
A start from a savepoint of an earlier build is still not checked, so keep the clock in that step.

## Test
`FieldChangesTest.changedCodeIsVouchedForIfARunningJobHasNotNotedAStatesClock`. Run again on real processes, the upgrade was refused.

## Attacked
A new tester, on real processes, reran the first case, which held.
