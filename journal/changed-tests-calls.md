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
