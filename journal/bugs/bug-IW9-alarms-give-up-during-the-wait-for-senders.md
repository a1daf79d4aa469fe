# IW9. The alarms' simulation gave up during a new owner's wait for senders

**Fixed, in the check.** The simulator gave the alarms job 60 s after its faults. A blocked failover and a new owner's 45 s wait for senders can together take longer, and the check then reported a wrong diary. The missing timers fired afterwards, and no answer was wrong.

## How it showed
Seed 275 of `ALARMS` on 76e1dc936 failed with P9 in `SimulationTest.timersWindowsAndStagesGiveWhatOnePassOverTheLogGives`. The diary of `k0` had the first 586 of its 627 lines, all right.
The other 41 were timers that only an idle watermark could fire.

## Cause
| simulated second | what happened |
| --- | --- |
| 9.4 | The faults stop. Three failovers are blocked, since their journals may have lost commits ([SK2](bug-SK2-machine-that-stays-off-after-two-elections.md)). |
| 29.4 | The failovers end. |
| 29.9 | A plan moves the input's ranges. Their watermarks are old, so each new owner [waits 45 s for senders](../../docs/time.md) before it takes its partition to be idle. |
| 72.1 | `AlarmSimulation.awaitResults` has run out of patience. It audits all the same, so results that have yet to come look like wrong ones. |
| 75.0 | The watermarks move, and the timers fire. |

The last row is from a trial with a patience of 120 s, in which the seed passed the whole audit. That change was not kept.

We first suspected the order of parked calls ([TM7](bug-TM7-a-turn-fires-in-place-of-a-parked-timer.md)) and keys ahead. Neither is the cause, and both waits remain since keys ahead were taken out.

## Fix
The same seed failed again on 8038134bc, where the last failover ended at 31.8 s. The check asked for results during a wait that the manual prescribes, so the check was wrong.
It still gives 60 s, and by then every call and every late event must have been published. Only where partitions go idle does it wait longer for timers: until 45 s after an input's range last began a new epoch, with the idle timeout and 5 s more.
A second reader had refused a first version, which also excused calls, and which any plan prolonged. A seed that passed before takes the same course.

Handing a range's wait on to its next owner would not have saved this seed, whose other ranges had been down.
