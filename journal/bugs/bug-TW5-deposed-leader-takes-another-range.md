# TW5. A deposed leader crashed on its successor's checkpoints

**Fixed.** The fix of PC5 had made this a crash. No answer was wrong.

Found by `simulate --job JOINS --seed 5` on 8dbcc66b4.

**Cause.** A leader woke from a pause and made a plan, whose epochs its successor had given to other ranges. It then took a heartbeat with one of those, and tried to build a fallback from it.

**Fix.** A leader ignores a heartbeat that names one of its epochs with another range. Its decisions could never have counted. That is one lookup for each checkpoint in a heartbeat, so about 960 a round for 960 ranges.

**Test.** That seed fails on that commit, and passes there with the fix. Later commits give it other dice.
`SuccessorsCheckpointsTest` needs no such luck. During two rescales it sends the leader a copy of each heartbeat, whose epochs have other ranges. It stages what a deposed leader hears, and not the election.
Without the fix, the leader crashes in `Fallbacks.handOn` with "is not tiled by".
