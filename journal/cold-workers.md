# Cold workers

## The problem
The first full run of `bench everyday` added 904 ms to p99 when growing and 24 ms when shrinking. The protocol is the same
both ways; the difference is that growing hands ranges to JVMs that have never processed an event.

## Warming up
- *An AOT cache* saves class loading and gives the compiler profiles, but compiles nothing ahead, and needs a training run
  for each job's jar. Not built.
- *Following the real input with scratch state* has the right data, but there is none when a cluster starts, and it never
  takes the paths of a move.
- *A drill:* a throwaway cluster inside the process, on real sockets and files, that runs sample events from the job and
  keeps splitting, merging and failing over. It needs one optional line in a job. We built this.

On a quiet 32-core machine, alternating, at the baseline commit (the runs without a drill were also shorter):

| added p99 when growing, ms | | | |
| --- | --- | --- | --- |
| no drill | 657 | 434 | 754 |
| four seconds of drill | 49 | 74 | 88 |

## The heap
We guessed that the drill would be enough. With it, but with a heap that the JVM grows and shrinks as it likes, one run on a
busy machine still added 302 ms, and collections took 100 to 330 ms. An idle spare's heap had been seen to shrink to 46 MB, and
on a virtual machine the first touch of a page is slow. With the heap fixed, touched at the start and in huge pages, a run
of the same size added 16 ms, with collections under 45 ms once started. Both were single runs under uneven outside load. The
price is the memory, and some seconds at the start.

## One core
On 1-core machines four seconds compiled almost nothing. A new worker spent over half its time in the optimizing compiler
and fell 9 s behind. So a spare now drills until the compiler is quiet (53 to 74 s there) or it is given a range, and from
then on the compiler runs at a lower priority. With that and cheaper misses ([misses.md](misses.md)), a somewhat smaller run's worst
second that we saw was 2.1 s: better, and still a miss. The compiler kept a third of the core for half a minute. The
drill does not run the Kafka or S3 clients, and real traffic undoes some of what was compiled for the samples.
