# Going on past a stalled output partition

## The problem
At `f82a90be` we froze the only broker of one output partition for 15 s. The *other* ranges of the worker that wrote to it waited 3.2 s when steady, 14.8 s in a move and 15.3 s in a failover.
A term had one backlog, and both a release and a fence waited for all of it. A doubt about one partition held a failover up in the same way, until an operator came.

## Options
Only the last was built. The others fail on order or on repeats, which no measurement would change.

| option | why not |
| --- | --- |
| A larger backlog. | It helps only the steady case. |
| The successor publishes the old records under its own producer id. | The old owner may have sent them, and a broker could not tell the copies apart. |
| The successor publishes them under the old id. | A split has several successors for one run of sequences. A commit would also no longer show that its term is the only publisher. |
| The old owner, or a finisher once it is fenced, publishes them. Successors hold back their own. | Chosen. [The protocol](../../docs/protocol/stalled-outputs.md) has the rules. |

A hold on all of a term's records for the partition looks simpler. In `holds.pml` it lets two workers that swap ranges wait for each other for ever, so a hold covers only later commits.

## What it gains
These are the longest waits of the worker's other ranges, in ms. The metering job ran on three workers and a spare, as real processes on four cores of a busy machine. All answers were right, in 18 million events.

| | what mends it | target | 5,000 events/s | 45,000 events/s, two runs | other workers in those two |
| --- | --- | ---: | ---: | ---: | ---: |
| steady | backpressure by partition | 100 | 72 | 312, 223 | 303, 225 |
| move | pending outputs and holds | 300 | 146 | 812, 195 | 120, 157 |
| failover | unfinished terms | 1,000 | 969 | 1,858, 1,164 | 371, 275 |

At the higher rate five of six figures miss their targets. When steady, the worker is no slower than its peers. In the move of 812 ms the successors began within 90 ms, and a drain with no stall at all took 1,796 ms in the other run.
In the first two failovers the term ended 0.23 and 0.38 s after its fence, against 0.03 and 0.05 s with no stall. A part of that is the two ticks in which the finisher learns that it is stuck. The rest of each wait is the successor's start.

## What is left
- The unit of backpressure is the range. One that writes to every partition stops once the stalled one is full.
