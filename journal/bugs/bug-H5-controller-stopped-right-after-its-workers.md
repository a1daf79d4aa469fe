# H5. An orderly stop leaves results in doubt if the controller is stopped right after the workers

**Fixed.** Rank 2, broken promise.

## How it showed
Found by a reviewer who attacked the fix of [L11](bug-L11-crash-and-retention.md).
The reproduction of [L11](bug-L11-crash-and-retention.md) was run on real processes with SIGTERM for the workers. It stops the controller as soon as they have exited.
Two days later both failovers blocked, and `--resend` gave 403,292 results for 400,000 events. In a second run the controller had finished both terms 0.3 s before the workers exited.

## Cause
When no worker is left to take their ranges, the controller fences the last ones in the middle of their work. They exit when they see the fence, which can be before the controller has found out what they had published.

## Fix
The controller first tells them to quit, as a worker does by itself when it finds no controller. They take no more records, publish what they have, and commit once more to say so.
The fence comes when it did before, but at least half a `failure-timeout` after that message. If the message is lost, or Kafka is slower than that, the stop is as it was.

There is a new message. A job's last workers now stop processing at SIGTERM instead of 1.5 s later, also if another worker then joins and takes their ranges.

## Test
`OutputOutagesTest.theLastWorkerLeavesNoResultInDoubtThoughTheControllersAreStoppedAsItExits` failed before.
Its controllers' searches hang, as a slow one's do for a moment.
The reproduction was run once more, and gave 400,000 results for 400,000 events with no operator. That shows little, since the controller won the race in that run too.

## Attacked
A second worker was started from 0 to 2 s after the last one's SIGTERM, under load. Each time it took over, and every count came once (`aWorkerThatJoinsAsTheLastOneQuitsTakesOver`).
