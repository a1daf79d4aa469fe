# US3. The load policy shrank jobs that were behind or blind, and grew one that was blocked

**Fixed.** No answer was wrong. This page also covers RP1, RP2 and RP6.

## How it showed
Found in outside tests of 9d552cb60, on real processes.

| | what happened | cause |
| --- | --- | --- |
| US3 | After a slow release, a job with a lag of 81,000 went from two workers to one. | It trusted `--events-per-worker`, which the backlog disproved. |
| RP1 | A job of two stages went from three workers to one, with 250,000 events waiting. | Lag was the median over all stages' partitions, and one stage kept up. |
| RP2 | Two of three workers were released just after Kafka came back. | It took the time in which it saw no ends for a time without input. |
| RP6 | A job whose ranges were all blocked asked for six machines, and rising. | The lag of a blocked range counted as a want of workers. |

## Fix
The policy [sizes by the measured busy share and each stage's arrivals](../decisions/autoscaling.md#sizing-by-the-busy-share). Only a backlog that waits for its worker counts, and a shrink needs a calm in which the job was never behind or blind.

## Test
`LoadPolicyTest` and `WorkloadMeterTest`, and `AutoscalingTest` in the simulator.
