# L11. A crash, a long stop and retention block the job, and the remedy doubles records

**Open.** Rank 2, broken promise. If every node is killed under load, as `down` does, and stays down until Kafka has forgotten the producers and deleted the last results, the job blocks, and `resume-output` must repeat or skip those results. Stop workers with SIGTERM before a long stop, or keep outputs for longer than the stop.

## How it showed
On real processes, after a stop of two days, `--resend` gave 401,193 results for 400,000 events: all the records in doubt had been written. A crash with a controller running cannot meet this, since the failover comes within seconds.

## Cause
A batch that was written, deleted and forgotten leaves the same broker as one that never arrived.

## Fix
Nothing has been tried yet. Once both kinds of evidence are gone, only Kafka's transactions could tell, so blocking is right. But `down` could stop workers with SIGTERM, and once [L3](bug-L3-producer-state-older-than-a-day.md) is mended, a longer `producer.id.expiration.ms` covers any shorter stop.

## Test
`OutputOutagesTest.aJobThatWasKilledUnderLoadGoesOnAlthoughRetentionHasEmptiedItsOutput`, in the simulator, is expected to fail. Its control, in which the output keeps its records, passes.
