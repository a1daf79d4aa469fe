# Changed tests of calls and reads

| change | verdict |
| --- | --- |
| `SimLoop.Hang` extends `OutOfMemoryError` | As strict. It must leave the engine uncaught, and this is the one kind that does. The only code that catches that kind is in the node's export, which is not simulated. 200 seeds of `HANGS` pass. |
| `LateEncodingTest` expects no encoding when a commit is sealed, where it expected two in all | As strict about answers: the same journal and outputs are required. The old count was of a saving that the fix of S2 gave up, and the new one is the rule that replaced it. |
| `LateEncodingTest` stores a value that breaks its codec's bound, where it expected an exception | As strict. The exception ended the worker, which was the bug. The exact bytes are required. |
| `ApiServerTest`'s scripted job takes a claim and has `keyOf` | As strict. No assertion changed, and keys pass through as they are. |
| `WarmUpTest` wraps its copy in a `LoadedJob.Copy` | As strict. No assertion changed. |
| `JobsTest`'s provider has another class, and throws if it builds twice | Stricter. No assertion changed. |

These changes came with the attack on those fixes, and have had no second reader.

| change | why |
| --- | --- |
| `JobErrorsTest` no longer expects a dead letter for an `InternalError` | That was a bug. A new case requires the event to block. |
| `ForcedSkipTest` also splits, and restarts once more | Stricter, with the same assertions. |
| The planted bug `lose-a-place-when-a-request-fails` patches another line | The place is now freed apart from the reply. It still loses one for each failure. |
| `SimLoop` calls `Continuations.ofTrusted` | That is what `of` used to do. |
| `WarmUpTest`'s fixture, `Enriching`, `ShopJob` and the promises' `Ledger` allow the warm-up | They had it before by default. |

These came with the fixes of K37, U4, V3, K16, K17 and W1.

| change | verdict |
| --- | --- |
| Two cases of `FieldChangesTest` vouch for code that describes fields after code that did not | As strict. That step is now refused, which the first case requires too, and both accept what they did once it is vouched for. |
| `RecordUpgradeTest`'s case for K37 is an ordinary test | Stricter. It has the same assertion, names the field, and also runs with crashes. |
| `DeadlyCallsTest`'s cases for K16 and K17 are ordinary tests | Stricter. They have the same assertions, and also check the cause and what goes on. Its workers now keep their last call, as real ones do. |
| `OpenRequestsTest`'s case for V3 and `JobErrorsTest`'s for W1 are ordinary tests | As strict, with the same assertions. |
| `Nodes` can hold the journal, and start a worker with other code | As strict. Both are off by default. |
| `TypedKeysTest` has two more assertions | Stricter. |
| The planted bug `run-a-skipped-record-ahead` patches a renamed call | As strict. It plants the same bug. |
| The test kit waits while a range waits for a service | As strict. It still reports any problem at once. It goes on until the requests that a failover holds back are made, and the time of day stands still meanwhile. |

These came with the attack on those fixes, and have had no second reader.

| change | why |
| --- | --- |
| `DeadlyCallsTest`'s `die()` leaves the mark of an exhausted heap, and its view matches keys by their start | A real worker now leaves that mark. No assertion changed. |
| `CollectionRacesTest`'s slow reader also reads in 10 s | The case of 5 s stays, but no longer failed without its fix. |
| `Nodes` can delay the journal | It is off by default. |
| `FieldChangesTest`'s case for the sides of a join builds its schemas in a method | No assertion changed. |

These came with the later fixes of A2, K10, K22, K42, V3 and E5.

| change | verdict |
| --- | --- |
| `aHandlerThatNeverEndsDoesNotStopAMoveForEver` is replaced by a test that the move waits, is named, and ends with a restart | Right, and as strict. The old one asked for a key to have two requests open, against PR39. The new one checks the block, its cause and the way out. PR9's "every order must end" now needs an operator when a handler never returns, which is outside the fault model. |
| `DeadlyCallsTest` expects no hang and no death on old state, where it expected some and two | Stricter. The record must still be done. A new case holds PR58's one restart. |
| The planted bug `take-an-earlier-attempts-answer` also lets a call that peeks read on | As strict. With that second patch alone 200 seeds of `REQUESTS` pass, so the catch is still of the first. But the first alone is no longer what is tried. |
| `LocalClusterBugsIT`'s case for headers and `LargeViewTest`'s for a busy worker are ordinary tests | As strict, with the same assertions, and the first has three more. |
| `WrongTimesTest`'s case for a verdict that rests on state also checks the reason | Stricter. It still requires exactly one dead letter. |
| `TimeUnderFaultsTest` can hold back one host's reads | As strict. It is off by default. |
