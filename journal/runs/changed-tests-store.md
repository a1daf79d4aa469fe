# Tests that changed with the fixes of the store

These were read by somebody who had not changed them.

| change | verdict |
| --- | --- |
| `mountReplica` in `WrongStoreTest.aCopyThatHasTakenARun...` and in `Sabotage.swapStore` | As strict. The copy behaves as it did before, so that only its marker gives it away. The storm thus never mounts an ordinary copy, which `WrongStoreTest` and `StoredStateTest` do. |
| `SimStore`'s upload ends the damage to that object | As strict. A real store does the same, and no check was changed. |
| `CatalogTest` expects a tombstone where it expected an empty store | As strict. Any other object still fails it. |
| `LossesIT` looks only at what the worker has logged since the loss | Stricter. |
| The planted bug `delete-old-files-at-a-restart` | The same bug with the new argument. It is still caught, and so is `never-rewrite-a-lost-run`. |
| `UnsavedSpansTest`'s job and fleet | As strict. The earlier tests send the same records, and have the same bounds. |
| The tests of P1, K5, K20, K32, K44, K49 and R6 that were expected to fail | Each asserts at least what it did. That of R6 now requires the refusal that it used to allow. |
| `ExternalServicesIT` expects a deleted savepoint's tombstone where it expected no object with that id | As strict. Any other object with the id still fails it, and the store must still have something else. |

These changed with Q5 and Q7, and have had no second reader yet.

| change | why |
| --- | --- |
| `SaveAndRestore` accepts a refusal that names a damaged run | Only for a run of that savepoint which the store has served damaged, and no more often than it has. Any other refusal is still a violation. |
| `ImportTest.aSavepointThatHasVanishedIsGivenUpOnlyByForce` expects an error from the forced deletion | It still requires the tombstone. |

These changed with Q8, E8, E9 and K65, and were read by somebody who had not changed them.

| change | verdict |
| --- | --- |
| `TwinChecker` also checks each way back | Stricter. The old checks and the listener still get every checkpoint. |
| `StoredStateTest`'s `copyBack` and `snapshotToAReplicaAndLoseTheDisk` | As strict. The old test takes the same steps. It now passes by going back too, so the new test with a trimmed journal is the one that shows that a run can be copied back. |
| `LedgerSimulation` waits with `ProgressChecker.awaitWithoutStalls` | Stricter. It keeps the minute, and uses no dice, so it cannot fail only now and then. |
| The tests of Q8, E8, E9 and K65 that were expected to fail | Each asserts at least what it did. |
