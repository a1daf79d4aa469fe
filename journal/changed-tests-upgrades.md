# Changed tests: upgrades

Each was checked by somebody who did not write the change, unless it says otherwise.

| change | verdict |
| --- | --- |
| `RecordUpgradeTest` calls `abandonState` before it removes a field | As strict. The same results are asserted, and a new test holds the refusal without the call. |
| Its helper `obstacle` names two fields as abandoned | As strict. That excuses only a missing field, and the assertion about a field that returns with another type is unchanged. |
| `SharedFailoverTest` judges the first status that shows the failover, asking every millisecond | As strict. Both versions judge one status of that plan, and this one cannot take the next plan for it. It also asks more of the spare's joining. It still fails when failovers are not shared. |
| `DescribedFieldsTest.theDescriptionsNeverChange` has oneofs and constants in its text for Protobuf | Still an exact match, of a text that no release has stored. Not yet checked by a second reader. |
