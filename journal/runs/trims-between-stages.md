# Trims of a topic between stages, on real processes

A record between stages is trimmed an hour after it was written at the earliest, so no test in CI waits for one, and only the simulator had. `verify/stage-trims/run.sh` does, with no clock or setting changed.
It was run once, at `45f636bb`, with one broker, one controller and three workers on four shared cores.

The job numbers each player's events, and then each team's. The script checks that every event has exactly one result, and that both numbers rise by one each time.
A round of faults is a rescale from two workers to three, the loss of one with its disk, a rescale back, and the loss of all with their disks, all under load.

| after | seconds | answers, all right | first and end offsets of the four partitions |
| --- | --- | --- | --- |
| a round of faults | 94 | 1,520 | 0-570, 0-190, 0-570, 0-190 |
| the first trim | 3,958 | 19,870 | 570-570, 190-190, 1845-18920, 190-190 |
| a restart of every process, and a round of faults | 4,038 | 21,470 | 570-1170, 190-390, 1845-19520, 190-390 |
| a second trim under load, and a round of faults | 4,654 | 44,350 | 570-9750, 190-3250, 4860-28100, 190-3250 |

The first trim emptied three partitions, which had been quiet for an hour. They were written again after the broker's restart, and no operator was needed.

No fault was timed to fall within a trim, and no partition had a second replica. `TrimsIT` tests the request itself against Kafka, and `PromptTrimsTest` the floors.
