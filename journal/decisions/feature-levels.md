# Feature levels

Up to `f82a90be`, a new build of Tidewater meant stopping every node, and often a savepoint and a new job. Nothing told a node what its
peers could read. An older node skips a field that it does not know, which can give a wrong answer, and it stops at a record that it does not know.
[The manual](../../docs/upgrades.md#tidewater-itself) says how an upgrade goes now.

| option | |
| --- | --- |
| Stop all nodes for each upgrade | Left. Every range fails over at once, and there is no way back after the first new record |
| Agree on a version for each connection | Left. Journals, the control log and the store are read later, by a node that the writer cannot know |
| A flag for each feature | Left. Seven features already make 128 combinations, and a release needs two of them |
| One level for the job, in the control log, as Kafka has `metadata.version` | Chosen |

Only the last was built. The first two fail a requirement, and no speed is at stake, so there is nothing to measure.

**A raise has two steps.** The level is first required, which keeps older nodes out. It comes into force once the control log and the store's copy both hold that.
In [the model](../../verify/model/levels.pml), leaving out either wait lets a new leader, or a recovery from the copy, go back to level 0 after a feature was used.

**The level is part of a record's format version.** That costs no byte, and `f82a90be`, which knows nothing of levels, refuses such a record.
The control log alone is not enough. The model shows that a deposed leader of an older build can still read a journal and publish from it, so commits carry the level too.

**The level rises by itself.** Level 1 holds fixes for wrong answers, and a job whose operator forgets a command would never get them.
So the way back is the option, `--feature-level`. It gains nothing else.

## Fixes that need no level
We first gated every new field, and so left two wrong answers in jobs that were created at level 0. `TABLES` seed 9 found one of them.
A field needs a level only if an older build that skips it does worse than it did before. Every gate was then read with that question.

| fix | at level 0 |
| --- | --- |
| A load takes no row that is deleted already | On. It was also off at level 1, for a table that starts at a given offset or resumes from a savepoint before its first read. A load that `f82a90be` left half done may hold such rows, so it blocks at any gap until it has caught up |
| A table that was written in key order keeps its rows' times | On. Its `Feature` is deleted |
| A table whose topic has grown, a growing input, a verdict on a schema, a change of the graph | Refused or blocked, with the reason. No answer is wrong |
| Firm floors, ids of results, inherited outputs, a platform's word on a dead machine | The job waits, or asks the operator. No answer is wrong |
| Example values of codecs | A codec whose code has changed needs the operator's word |
| The time in a fencing token | It is 0. An older leader would drop the time when it restates the log, and tokens would then go backwards within one job |
| A join that is behind | **Off.** An older build would take the records between stages for bad ones. Until the level rises, such a join takes records as they arrive |

The other features change only speed, size or what is reported.

## How it is tested
- In one seed of ten the job starts pinned at level 0. In another, its processes support only level 0 and are replaced during the storm, while an operator keeps asking for the raise.
  Both builds are the same classes there, so the simulator tests the protocol and not the bytes.
- `EarlierBuildsIT` takes over the files of a killed job of `f82a90be`.
- `verify/rolling-upgrade.sh` runs two real builds, with two controllers and three workers, under the load and the checker of `tidewater chaos`. It needs the earlier build, so it is not part of CI.

The first four runs of that script failed, and [the fifth passed](../runs/second-reading-after-f82a90be.md). All were on four busy cores.

| earlier build | what happened |
| --- | --- |
| `f82a90be` | The builds could not talk; see below |
| `f82a90be`, killing all nodes together | Every node became ready going forward, back and forward, and the level was raised. The 120 s of load ended first, so there is no verdict. That mode was removed |
| `fcee1d77` | That commit has half of this feature: it creates jobs at level 1, while its workers claim level 0. They were refused |
| `fcee1d77` with `LATEST_LEVEL = 0` | 15 restarts forward, back and forward, 73 rescales, the raise, and the refusal of an older worker. Exactly once, order, reads and ownership held for 388,690 events. The run used the earlier build's checker, which failed to read a level 1 journal in its last step, the one for tidiness. The script now uses this build's |

## A wrong guess
We expected `f82a90be` to roll as well, since its stored formats are level 0. The first real run showed that it does not. The commit that gave problems their codes (`fcee1d77`) had raised the version of
messages from 8 to 9 before there was a level to gate that on. The new controllers dropped the old workers' heartbeats, and fenced those workers once a new one had joined. No simulated run could have shown that.

Going back to version 8 would mean sending each problem in both forms for one release's sake. One stop is allowed for that step, so version 9 stayed.
The log told the operator to move by savepoint, which is needless, and now says to start all nodes on one build.
