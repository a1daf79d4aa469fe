# G24. A leader missed a claim that lay at the offset of a lost record

**Fixed.** Rank 2, broken promise.

## How it showed
It was found by a reviewer, in an attack on [G10](bug-G10-fence-in-the-place-of-a-lost-commit.md), in the simulator. The leader was paused, and the control log lost its last four records, which were only signs of life. A standby's probes and claim took their offsets.
When the old leader woke, its records went on counting in its own eyes, so two controllers led, and each could fence workers and delete files.

## Cause
It is that of G10, whose check only workers made.

## Fix
After a silence of three failure timeouts, a leader's record counts only once its last one is found in its place. A record of a later leader counts as a claim. A writer that finds another record in its place reads on for a fence, so that a deposed leader stands by again and is not left blocked.

It costs one read of the control log after a pause or an outage. Like G10's fix, it takes for granted that a loss and a claim together take longer than that silence.

## Test
`LostControlTailTest.theOldLeaderStandsByAgain` had two leaders without the fix, when four or eight records were lost.
