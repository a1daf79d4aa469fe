# O3. A sound leader was deposed when Kafka turned slow

**Fixed.** Rank 4, a needless change of leader.

## How it showed
In `LEDGER` seed 1204 at `b92fee4a`, every round trip to Kafka suddenly took 1.4 s, with a failure timeout of 0.8 s. The leader wrote nothing new for 7.7 s, and its standby claimed the job.

## Cause
The leader's record in flight was acknowledged late, and behind other records. After so long a silence it had to look for its last record, and then read the gap back.
`FencedAppender` made a scan for each, though the first read had already returned the gap.

## Fix
One scan does both. Since any change alters what a seed does, we replayed that commit with the fix switched on only from the moment of the slowdown. The silence then lasted 4.9 s, and nobody claimed.
A standby still goes by time and by its own probes, so a slower log could depose a sound leader. That costs only time.

## Test
`SilentWriterTest.oneReadFindsItsLastRecordAndCoversTheGap` counts the reads.
