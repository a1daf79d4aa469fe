# Changed tests of time and operators, read again

| change | verdict |
| --- | --- |
| `Alarms` gained `allowingFutureTimes()` | As strict. It ends its time with events a day ahead, and its checker is unchanged. |
| `ShopJob` gained it | As strict, by reading: the option is what every job did before. |
| NEXMark and `StandIn` gained it | The same. They go by a clock of their own, and check nothing about wrong times. |
| The planted bug `go-idle-by-the-workers-own-clock` | As strict. It plants the same text in place of the new expression, and is still caught, first by seed 152. |
| The planted bug `let-a-waiting-timer-see-the-clock-go-back` | The same, but the first catch is now seed 513 of the 2,000 allowed, since processing time hides most jumps. A change that shifts the seeds could lose it. |

Together the first three left the new default with little under faults. The black-box check in `promises/` uses it, and so does the simulator's `HANGS`, whose events all have one time.
`TimeUnderFaultsTest.amongCrashesMovesAndWrongClocksNoSoundEventIsLateOrHeld` was added to close that gap.

## Later changes

| change | verdict |
| --- | --- |
| `eachBranchGetsTheRecordAsItWas` became `noBranchGetsARecordThatAnotherHasChanged` | As strict about wrong results: it requires the failure, its cause, and no output at all. It no longer asks for the right result, which would need a copy. |
| The test kit's `Cluster.settle` goes on while a range waits for a table | As strict. It is bounded, and still throws on any problem in `status`. |
| The planted bug `go-idle-on-a-deposed-leaders-word` | As strict, by reading. It replaces the new call with the same unconfirmed estimate. |
| The tests of A17, K3, K39, R2 and R3 that were expected to fail | Each asserts what its wrapped assertion did. |
| `aNewOwnerWhoseClockIsWrongExpiresNoStateAndFiresNoTimer` now sets the clock before it expects its last result | Changed with [K3](../bugs/bug-K3-clock-jump-expires-state.md), since that result writes state that expires. It also checks the block, its cause and the way out. It was [read later](changed-tests-second-wave.md). |
