# IW9. The alarms' simulation gave up during a new owner's wait for senders

**Open.** The simulator gives the alarms job 60 s after its faults. A blocked failover and a new owner's 45 s wait for senders can together take longer, and the check then reports a wrong diary. The missing timers fire afterwards, and no answer is wrong.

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

## Left to try
- Hand a range's wait for senders on to its next owner. One range here had waited for 20 s on a healthy worker, and began again. That alone would not save this seed, whose other ranges had been down.
- Report a run that is out of patience as P5, with what is missing, once the lines so far are found right.
- Count the patience from the last grant of an input's range. That changes a limit, so it needs a second reader.

## Test
None is expected to fail. Seed 275 takes another course on f069cba71, and passes. On 76e1dc936, run `./tidewater simulate --job ALARMS --seed 275 --trace`.
