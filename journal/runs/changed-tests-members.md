# Changed tests of membership, security and placement, read again

| change | verdict |
| --- | --- |
| `MutualTlsTest`'s renewal keeps the old authority beside the new | Rightly changed, since a connection must now close when its authority is removed. Both outcomes have a test, and so have the three steps. |
| The expected failures of K47, N8, N9, N10, N13, N6 and K22 in `MutualTlsTest`, `ProbesTest`, `DefencesTest` and `LocalClusterBugsIT` | As strict: each keeps its assertion. That of `--unflushed` also checks the refusal and the record. |
| `MonitorTest` and `ProbesTest` say that the worker has a term | Stricter. `MonitorTest` used to find a worker not ready that had never joined. |
| `LoadPolicyTest` tells `Arrivals` of the new topic | The same assertion, and it fails without the fix. It does not cover the call in `Autopilot`. |
| `LocalClusterBugsIT` waits 8 s and not a minute for a stranger's request to fail | On a crowded machine a request that was let in could time out too, so it can miss the bug there, but it cannot fail wrongly. It has [since been made strict](changed-tests-second-wave.md). |
| The pattern of `Admitted` in `FenceChecker` and `OwnershipChecker` | As strict. It only ignores the new field. |
| The planted bug `fence-a-busy-worker` | As strict. It plants the same text in place of the new expression. |
| `DescribedFieldsTest.theDescriptionsNeverChange` has `%list` and `%map` | As strict for the new text. `aListOrMapThatEarlierCodecsDidNotMarkIsStillItselfEvenInAKey` shows that descriptions without the marks still compare, in keys too. |
| The `Secrets` of chaos add `--peer-secret` | No check changed. |
| The placement tests' `Fleet.loseOne` calls `lose(1)` | The same dice, in the same order. |
