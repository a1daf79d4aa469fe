# BX3. The simulator's progress check objected to two right runs, and took falling bytes for progress

**Fixed.** A bug of the tests.

## How it showed
Seed 241 of `CALM_COPIES` on 304bd8cc0 and seed 92052 of `LEDGER` on 3c65c5910 both failed with "nothing moves".

## Cause
- In seed 241 one worker may copy 2,501 bytes a second. In the 30 s it received 62 kB of working sets and spans for its living ranges, of the 75 kB that the rate allows.
  Those come before the files, and `ProgressChecker` counted only files. The plan ends after 44 s. These figures are with the fix for [BX2](bug-BX2-copy-rate-spent-on-nothing.md).
- In seed 92052 the job has seven keys, and one worker rejected all 21 records that it had been given. It reported `input-misplaced` for ten minutes, as the runbook says
  it must when over a third of its input is misplaced. The checker allowed no problem at rest.
- The checker also took any change of the landed bytes for progress, so a copy that kept starting again would have passed.

## Fix
- `Headway` counts landed bytes only above their highest in the plan. This is stricter.
- Under a fixed rate it also counts a worker that has received two thirds of what that rate allows in 30 s, while no event waits. The limit of 60 s for the whole wait is unchanged.
  This alone would not notice a copy that is busy with useless bytes for under a minute, so BX2's tests count such requests directly.
- `StrayShares` lets a job at rest report that a third of a worker's input is misplaced only if some partition was sent 20 strays, and that worker has rejected at least 20 records and over a third of its own.
  The worker's counter includes other kinds of dead letter.

**Cost.** None, since the product is unchanged.

## Test
`HeadwayTest`. Seed 241 passes, and so does seed 92052 on 3c65c5910 with only `StrayShares` added.
