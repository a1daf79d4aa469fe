# GL2. Timers that one change dropped stopped the windows behind a join that the next one added

**Fixed.** A stage that becomes a `join` deletes the timers in event time that it had set before, so later windows close.

- **How it showed.** Found by reading the fix of [TP2](bug-TP2-timers-left-in-a-join.md). In the simulator, a function lost its timers in one change and became a join in the next. No window behind it closed.
  An outside test of 3c65c5910 found another path, UP4: a `joinAsOf` became a `join`, and the next change added the window.
- **Cause.** Dropped timers stay stored. TP2's refusal inferred their absence from the running code.
- **Fix.** `RangeTimers.dropLeftovers` deletes each timer in event time that is not the join's own, once it is due. TP2's refusal remains only for a `joinAsOf` that becomes a `join`, which would lose its table's waiting changes.
- **Test.** `ClosingCutTest.timersThatAnEarlierChangeHasDroppedKeepNoWindowBehindAJoinOpen`.
- **Cost.** A join's range looks at its first timer once a turn. No requests, whatever the size of the job.
