# Changed tests: brokers and inputs

Each was read by somebody who did not write the change.

| change | verdict |
| --- | --- |
| `DeploymentIT` adds `replicas: 1` to the shipped configuration | As strict. Its Kafka is one broker whose settings the job may not read, so the topics had one replica before too. No assertion changed. `FewReplicasIT` covers the default. |
| `TruncationIT` reads through a shared helper, and once more before the loss | Stricter. The old assertions and their retry rule are the same, and three were added. |
| `Freezer` taps every method whose name starts with `read`, and takes its last argument as the callback | As strict. Input is now read by `readOn`, so the old line would have frozen nothing. |
| `SimPartition` checks a named leader epoch, ends a read where an epoch ends, and cuts epochs back in `truncate` | Stricter, and no checker changed. Reads are cut at other places after an election, so a seed may take another course than before. Unlike Kafka's client, it still has no hard limit on a read. |
| The planted bug `read-whichever-topic-has-the-name` patches `readOn` | As strict. It plants the same fault, and is still caught by `TallyChecker`. |
| `LeaseTest` loses its expected failure for I4, for `DeposedLeaderIT` and `PledgesTest` | As strict for what a user sees. The old case asked for a held lease, and the new one for a write that real brokers acknowledge while commits take 1.5 s, which is as slow as the old 1.4 s. The case for I5 keeps its assertion. |
| `LoneCopyIT`'s case for K51 asks `recheck` and not `readOn` | As strict together with `RechecksTest`, which shows that a range asks when the visit changes. It is no longer allowed to fail. No test joins the two halves in one running job. |
| `TruncationIT` checks that 4.4 gives no seal, and shares two helpers | Stricter. |
| `BrokerProcess`, `RecreatedOutputIT`, chaos and the check of the promises pass `--trust-empty-disk` | As strict. It has no effect on 4.4, and on 3.9 the brokers start as they did before. `EmptiedVoter39IT` covers the refusal. |
