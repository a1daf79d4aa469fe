# TD7. After an upgrade that allows more lateness, `deduplicate` lets repeats through

**Fixed.** Found in an outside test of d566e0a1f, on real processes. No release has `deduplicate`, but any state with a time to live in event time had the same fault.

## How it showed
An upgrade raised `allowingLateness` from 10 s to 600 s. All of 20 repeats that were 90 s late then passed. The old code would have set them aside, and the new code would have dropped them. It lasts for the new lateness.

## Cause
The old code had deleted the ids that it no longer needed. The job's schema did not record the lateness of a state with a time to live, so nothing refused the change, or set aside the records whose ids may be gone.

## Fix
The schema records the lateness with each state that expires in event time, and `Compatibility` refuses a longer one, as it does for windows. The ids are gone, so no right answer can be known for such a record.

We weighed letting the new lateness take effect gradually, with the records that the old code would have set aside still set aside. Whether a record is late would then depend on the moment of the upgrade and not on the log alone, and every source would need a stored floor.

Earlier releases recorded no lateness, so the upgrade from one of them is not checked.

## Test
`DeduplicationTest.anUpgradeThatAllowsMoreLatenessIsRefused`, and `CompatibilityTest.theLatenessBeforeATimeToLiveInEventTimeMayOnlyShrink`.
