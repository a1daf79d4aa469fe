# WR1. A restart of a wide job with a `keyBy` waited for minutes

**Fixed.** A hang, from about 500 workers on. It needs feature level 3.

## How it showed
It was found in an outside test of 9d552cb60, in the simulator. A restart of 640 workers took 64 s, and 232 failovers reported `journal-tail-unchecked`. Stamps last 21 s there and 300 s on real brokers, so a real job would have waited for ten minutes or more.

## Cause
After an election of its journal, a term's end is [watched in every partition that it may write](bug-G40-late-results-forgotten-by-the-next-leader.md) until its stamps have expired. With a `keyBy` that is every partition between stages.
The control log has room for 262,144 such ends, and the other terms waited for earlier ones to expire.

## Fix
When the log is full, the leader moves all its ends to one file in the store (`LateFiler`). The log then names only the file and its terms. `FiledTails` checks one file at a time.

| where the ends could lie | why not |
| --- | --- |
| In the term's journal, with only their place in the control log | That keeps every journal untrimmed for two stamp limits: by calculation 340 GB before replication at 3 million events a second. And the journal is the log whose tail is in doubt. |
| In the control log, packed more tightly | It moves the limit by four times, and every controller holds them all. |
| Only a sum of each term's sequences | A broker that has forgotten the producer lowers the sum, which would hide a late batch elsewhere. |
| Always in the store | A small job's failover would then depend on one more write to the store. |

The leader still asks about every pair of term and partition three times in a restart. That takes it 2 to 4 µs a question, so it grows with the square of the fleet.

## Test
`WideOutputsTest` restarts 40 workers with 7,001 partitions. A late result is then found from the file by the next leader, and only once, and a lost file is reported. The model is [filing.pml](../../verify/model/filing.pml).
`simulate --fleet 960 --rekeyed KEYBY --charge --steps PEAK,RESTART` times a restart. Results flowed again after 24.0 and 25.2 s in two runs on a busy machine, of which everything was down for 3 s. The leader's thread was the limit, with 2.8 million questions.
