# Changed tests: brokers and inputs

Each was read by somebody who did not write the change.

| change | verdict |
| --- | --- |
| `DeploymentIT` adds `replicas: 1` to the shipped configuration | As strict. Its Kafka is one broker whose settings the job may not read, so the topics had one replica before too. No assertion changed. `FewReplicasIT` covers the default. |
| `TruncationIT` reads through a shared helper, and once more before the loss | Stricter. The old assertions and their retry rule are the same, and three were added. |
| `Freezer` taps every method whose name starts with `read`, and takes its last argument as the callback | As strict. Input is now read by `readOn`, so the old line would have frozen nothing. |
| `SimPartition` checks a named leader epoch, ends a read where an epoch ends, and cuts epochs back in `truncate` | Stricter, and no checker changed. Reads are cut at other places after an election, so a seed may take another course than before. Unlike Kafka's client, it still has no hard limit on a read. |
| The planted bug `read-whichever-topic-has-the-name` patches `readOn` | As strict. It plants the same fault, and is still caught by `TallyChecker`. |
