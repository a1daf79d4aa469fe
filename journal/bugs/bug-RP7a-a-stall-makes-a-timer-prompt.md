# RP7a. A stall in the middle of a call let its timer pass earlier events

**Fixed.** A timer counts as due when it was set only if it was due by the time that its call was told.

Found by the twins, in seed 100 of `ALARMS_BEFORE_A_LOOKUP`. A key was reported as silent, although Kafka had six more of its records a second before the timer fell due.

**Cause.** The call read the time, and then waited for a page of its state. Its worker was paused meanwhile for longer than the timer's two seconds. So the timer was already due when the call set it, and [such a timer waits for no input](../decisions/timers-after-their-input.md). A slow service would do the same.

**Test.** `TimersAfterInputTest.aTimerThatFellDueWhileItsCallStalledStillWaitsForTheEventsThatCancelIt`, which has a planted bug.
