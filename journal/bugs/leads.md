# Leads that nobody has settled

Testers who had written none of the code suspected these, mostly by reading it. None has been shown on a running job, so none is among [the known issues](../../README.md#known-issues), and none has a test.
Nearly every part that such testers looked at had bugs that the project's own checks had missed, and so had many of the fixes. Expect more where they did not look.

**Codecs**
- The keys of outputs and of undeclared maps are not checked for getters with no fixed order.

**Tables and time**
- A kill between a new table's first commit and the restatement of its time may block a sound load.
- The cleaners of a partition's replicas run at different times, which could defeat the test of a gap's age.

**Remedies and upgrades**
- A new build that replays an earlier one's control log may keep a snapshot to go back to whose runs have been collected.
- If a journal loses its fence, the leader dies and the fenced worker commits on, an output may refuse that worker until its broker restarts.

**Not tried by those testers**
- Protobuf, generated Avro classes, SASL, several S3 endpoints and sharded imports.
- `retry-record`, `resume-output`, `accept-loss` and `accept-store`.

**Seen in runs on separate machines**
- With eight S3 servers, the five workers of a restore all read from one or two of them at a time, and their copy took three times as long as with ten servers. It happened in both fleets of that size.
- After a restart of 330 workers, the first leading controller lost its place within 15 s.
