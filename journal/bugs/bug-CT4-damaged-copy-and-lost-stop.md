# CT4. A damaged copy of the control log, or a lost note of a stop, was never mended

**Fixed.** The leader writes both again, so a later `--recover-job` finds them.

## How it showed
Found by reading, and shown in the simulator. The note of a stop was removed from the store and did not come back, so a recovery from an older copy could have run a stopped job again. A copy with a flipped bit stayed until the next decision.

## Cause
The audit compared only the copy's size, and did not look for the note.

## Fix
`ControlCopies.audit` looks for the note in the listing that it has anyway, and reads the copy back once a minute.

**Cost.** One read of the copy a minute, by the leader alone.

## Test
`StopAtSavepointTest.aNoteOfTheStopThatTheStoreLosesIsWrittenAgain` and `KafkaLossesTest.aCopyOfTheControlLogWithAFlippedBitIsMadeAgain` fail without the fix.
