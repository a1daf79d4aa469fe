# BX3. The simulator's progress check objected to two right runs, and took falling bytes for progress

**Open.** With a copy rate of a few kB/s, a move can land nothing for over 30 s, which fails the simulator's check of progress although no event waits. That check also objects to a true report of misplaced input. No answer is wrong.

## How it showed
Seed 241 of `CALM_COPIES` on 304bd8cc0 and seed 92052 of `LEDGER` on 3c65c5910 both failed with "nothing moves".

## Cause
- In seed 241 one worker may copy 2,501 bytes a second. In the 30 s it received 62 kB of working sets and spans for its living ranges, of the 75 kB that the rate allows.
  Those come before the files, and `ProgressChecker` counted only files. The plan ends after 44 s. These figures are with the fix for [BX2](bug-BX2-copy-rate-spent-on-nothing.md).
- In seed 92052 the job has seven keys, and one worker rejected all 21 records that it had been given. It reported `input-misplaced` for ten minutes, as the runbook says
  it must when over a third of its input is misplaced. The checker allowed no problem at rest.
- The checker also took any change of the landed bytes for progress, so a copy that kept starting again would have passed.

## What was tried
`Headway` now counts landed bytes only above their highest in the plan, which is stricter.

We also counted any bytes that a worker received at its fixed rate, and allowed the report if the workload had sent enough strays. Both seeds then passed.
A second reader showed that the first would pass a copy of useless bytes, such as BX2's, and the second a false report. So both were undone.
Left to try: count only first-time bytes for living epochs, and only each worker's own strays.
Both excuse runs that fail today, and neither can be read from the status. The check would have to follow the messages of a copy, and each term's dead letters. Until then it errs on the strict side, so it can fail a right run but hides no wrong one.

## Test
`HeadwayTest` covers the stricter rule. `MisjudgedProgressTest` stages both right runs, and each is expected to fail. The first replaces seed 241, which any change to the engine could have redrawn. Seed 92052 has other dice by now, and passes.
