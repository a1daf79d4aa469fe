# CK2. A schedule undid a confirmed rescale after the clock was briefly ahead

**Fixed.** A `rescale` holds until the schedule's next entry is really due, even if the controller's clock jumps.

## How it showed
Found in an outside test of the fixes that followed d85756c7, and repeated on 3c65c5910. A job with `--schedule 03:00=2` was rescaled to 3 workers. The controller's clock was a day ahead for 5 s, and the job stayed at 2.

The simulator showed two more ways. A `rescale` under a clock that was behind was undone when that clock was set. And a `rescale` to the present size did not overrule an entry that was waiting for a sick broker.

## Cause
The schedule went by the leader's time of day alone. The control log held only when the job was last sized, so what an entry had overruled was forgotten, and [Y3](bug-Y3-clock-set-back-undoes-a-rescale.md) had to guess whether the schedule had set a size.

## Fix
`SizeHistory` has all of this now, and that guess is gone.

- The schedule goes by a `JobClock`, as timers do. It ignores a jump that only the leader's clock makes, or only the brokers'.
- A leader that has never agreed with the brokers cannot tell who is right. It goes by its own clock, as before, but dates a `rescale` by the later of the two.
- A plan of the schedule records the size that it overruled. If that plan turns out to lie in the future, the size comes back, unless an entry has really passed since.
- Every `rescale` counts as sizing the job.

We weighed acting only at the earlier of the two clocks. One broker that is behind would then make the schedule late, which it does not today.

If the leader's clock and the brokers' are all behind during a `rescale`, and are then set across an entry, that entry applies. Nothing tells this from a suspension.

**Cost.** About a dozen bytes a plan, and one comparison of clocks a second, at any size of fleet.

## Test
Four cases of `OperationsTest` fail without the fix, from `aScheduleIgnoresAJumpThatOnlyTheLeadersClockMakes` on. The first case, on real processes, now stays at 3.

`whatAScheduleDidUnderAClockThatWasAheadIsUndone` needed the schedule to follow a jump. Its controllers now start under the wrong clock, and it asserts the same.
