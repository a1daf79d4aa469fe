# TM7. A record that waited for its turn could be lost

**Fixed.** It needed feature level 3, and is in no release.

Found by the twins, in one of 300 seeds of `LOOKUP_BY_A_TIMER`: a result was missing, and the job reported nothing.

**Cause.** A timer in processing time, such as a join's sweep, was parked while its state loaded. Meanwhile the senders' progress made a held record due, and those go before such timers. The range ran the record's call, but applied
the effects of the parked one, and deleted the record's timer. The record stayed in the state for good. A range held its watermark and its time of day still while a call was under way, but not that progress.

**Fix.** It now holds the turns still too. A stop or an `order-join` answer can also release held records, so `Sequencer` lets a parked call keep its turn, whatever has fallen due. `CallWindow` throws if it is asked for another call meanwhile.

**Tests.** `TurnsBesideParkedTimersTest` and `SequencerTest.aCallThatHasBeenParkedKeepsItsTurn`. Either half of the fix guards the first, so neither has a planted bug.
