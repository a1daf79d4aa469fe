# BV5. A broadcast table that was created again is never shown if it keeps gaining keys

**Fixed.** The stages go on once a broadcast topic that was created again has been filled, even if its writer goes on adding up to 20 keys a second.

Found in an outside test of the fix of [BT2](bug-BT2-broadcast-topic-created-again.md), before any release. The writer added a key every 2 s. The stages waited for good, and the tombstone that `status` suggested did not help.

**Cause.** `Refill` took any growth for filling, and each new key cancelled the tombstone.

**Fix.** A table that has gained at most 100 rows at each of four checks, 5 s apart, counts as in ordinary use. It is shown if it has as many rows as before, or if a tombstone for a key that it lacks has come since the filling.
To accept such a tombstone from anywhere in the topic would end the wait in the middle of a copy of a compacted topic.

**Cost.** Nothing in the topic tells a slow filling from ordinary use. A filling of up to 20 rows a second is taken for finished after 20 s, once it has as many rows as before or has sent such a tombstone.
A table that gains more holds the stages for as long as it does so. At that rate it would pass its size limit within two hours.

**Test.** `BroadcastKeysTest.aTableThatWasFilledAgainIsShownThoughItKeepsGainingKeys` failed before. `aLongFillingIsAwaitedBeyondTheRowsThatTheTableHad` guards the wait.
