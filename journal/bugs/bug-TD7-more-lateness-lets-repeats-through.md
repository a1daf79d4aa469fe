# TD7. After an upgrade that allows more lateness, `deduplicate` lets repeats through

**Open.** Found in an outside test of d566e0a1f, on real processes. No release has it.

## How it showed
An upgrade raised `allowingLateness` from 10 s to 600 s. All of 20 repeats that were 90 s late then passed. The old code would have set them aside, and the new code would have dropped them. It lasts for the new lateness.

## Cause
The old code had deleted the ids that it no longer needed. The job's schema does not record the lateness of a state with a time to live, so nothing refuses the change, or sets aside the records whose ids may be gone.

## Test
`DeduplicationTest.anUpgradeThatAllowsMoreLatenessLetsNoRepeatThrough` is expected to fail.

## A way around it
Keep the lateness, or have readers drop repeats for that long after the upgrade.
