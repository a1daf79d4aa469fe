# L3. After two days' stop, an output blocks although the broker remembers its producer

**Open.** Rank 2, outage. If a job was killed over a day ago, its output's records have expired and the broker keeps producers for longer, the failover blocks, and `resume-output --resend` then stops the job until the broker forgets. Stop workers with SIGTERM before a long stop, or keep outputs for longer than the stop.

## How it showed
On real processes, the broker kept producers for seven days and the output kept records for one. The job was killed under load and started 48 hours later. `status` said that the broker had forgotten the producer, which it had not. After `--resend`, every failover failed with `OUT_OF_ORDER_SEQUENCE_NUMBER`.

## Cause
`ProducerSearch.start` ignores producer state that is older than a fixed day, and the broker does not. The resend keeps the producer id, is refused as out of sequence, searches, and ignores the state again.

## Fix
Nothing has been built yet. In one trial without that filter the job started by itself, with every result once. But the filter guards against a compacted log's stale state, so keep it for compacted topics, or take its limit from the broker. Also make an out-of-sequence answer that no search explains into a doubt whose resumption takes a new id.

## Test
`OldProducerStateIT`, on a real broker, is expected to fail: a search does not believe state that is 48 hours old. It does believe state of 12 hours. The loop after `--resend` has no test.
