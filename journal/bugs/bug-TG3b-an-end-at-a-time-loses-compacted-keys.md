# TG3b, TG4b. A job that ends at a time loses the keys of a compacted topic

**Fixed.** No release has `--until`. They are what the fix of [TD3](bug-TD3-an-end-at-a-time-hides-a-streams-rows.md) left.

## How it showed
It was found in an outside test of 00a6ff5ef, on real processes. A stage said `acceptingCompaction()`. Ten of its twenty keys had changed after the job's end, and Kafka had removed their earlier records. The job gave the other ten, and exited with 0. Where the guard did stop a job, its message never named `--until`, and advised what the stage already said.

## Cause
Two places listed the stages that rely on each key's latest record, and only one had this kind. The guard then posed as an ordinary refusal of compaction.

## Fix
`Until.reliesOnLatestRecords` is the one list, and the guard has its own message.

## Test
`EndedTablesTest.soDoesAStageThatAcceptsCompaction`.
