# Leaving a slow machine

## The problem
With real processes behind links of their own, the released build stayed right through every trouble below, but waited for as long as it lasted, with a spare idle.
A worker with a tenth of its processor was 16.5 s behind after 30 s, and one whose link was 200 ms late waited 7 to 9 s. `status` called both healthy,
because it divided a worker's whole lag by its whole rate.

## Health
A range's age is now the time since an end of its partition was first seen beyond its committed offset. Record timestamps were the simpler choice, but a backfill or a
sender's clock would then make a job ill. The controller keeps the sightings, so a move does not make a backlog young again.

## What to judge a machine by
Only the last of these was built. The others fail on paper.

| option | why not |
| --- | --- |
| its events' age beside its peers' | A hot key, a new owner and a billing run all stand out in the same way, and moving them helps nobody. |
| the times of its real disk calls and requests | They grow with the load. Background threads have a low priority, so on a busy core a disk call seems to take as long as the thread waited. |
| the engine's time off the processor | A job that blocks, and a JVM that compiles or collects, look like theft. |
| pinging every broker from every worker | At 320 workers and 24 brokers that is 30,000 requests a second. |
| **probes of fixed cost, with late events only as the trigger** | A spare can run them too, so probation needs nothing more. |

A broker is pinged only if no ordinary call was answered quickly. The worker is fenced and not drained: a drain that was ordered after 2 s left waits of 4.3 to 8.3 s, since it goes through the sick machine.

## What leaving costs
At 320 workers with 9 GB each, those rules [fenced 48 workers in vain](../bugs/bug-FL2-slow-links-fence-many-workers.md). They also fenced a new owner whose disk was busy with its copy,
and a worker for one collection of 1.2 s. Such a failover had a longest wait of 2.5 to 4.3 s, and most of these workers had waits of under one.

| option | verdict |
| --- | --- |
| higher thresholds | The trips took 100 to 800 ms, and so do those of a link that really is sick. Not built. |
| a fixed number of fences an hour | It would be spent in the first seconds of a bad minute, and then leave a dead disk at work. Not built. |
| bear a trouble until it has cost as much as the failover | This is the classic answer to not knowing how long a trouble lasts. Built first. Every lasting stall at 10 GB then costs 3.9 s before its failover begins, and the target is 2 s. |
| **the same, at a price that starts low and follows experience** | The first stall in a calm fleet is left after 1.3 s. Each one that then passed by itself, and each replacement that has not yet helped, doubles that. |

So the first two stalls of 3 s in ten minutes still cost a failover each. No rule can both wait for those and leave a lasting one within 2 s.
In `SlowLinksTest`, whose state is tiny and so free to move, the budget alone lets 4 workers be fenced in 40 s. With witnesses, none is.

## What the probes did not see
At 320 workers, one host withheld 45% of a processor, and its worker handled a fifth of its events for minutes. The check for theft subtracts all that the process itself uses, so on a busy worker it read 0.

| option | verdict |
| --- | --- |
| lower the threshold of that check | It sees no slice under 40 ms, and a fence is the wrong tool for a worker that still works. Not built. |
| cost for a call beside the peers' present cost | The last worker to end a billing run, or to fill its cache, looks the same. Not built. |
| **cost beside the peers' highest cost since it fell behind** | That excuses both. Dear keys still look the same, so it needs two partitions and 30 s, unless the kernel's count of stolen time agrees. |

A link that only loses packets has quick round trips at best. The kernel's count of retransmissions is for a whole network namespace, and four pings a second would need ten seconds for a verdict.
So after two slow calls, `LossProbe` pings one broker back to back, until 64 in a row are quick. On a lossy link that train stands still nearly all the time. On a sound one it costs 13 pings a second at most.

## A machine that keeps falling silent
At 320 workers, one was fenced for silence twice, seven minutes apart. Two minutes later a grow gave it a range, which it stalled for up to 4 s.

| option | verdict |
| --- | --- |
| probation from the first fence | A worker with 10 GB that paused once would stay idle for two minutes, while others fetched from the store what its disk holds. Not built. |
| probation from the second | It would have ended at about the time of that grow. A longer one breaks the promise that a job is whole within three minutes. |
| **the same, and any such spare is chosen last for two hours** | That costs nothing, since it never leaves a job short. A job that needs every worker still uses it. |

Only a process that asks to join again is blamed, so kills and restarts cost what they did.

## Wrong guesses
- Harm was first the plain sum of lateness. Steady waits of 600 ms then bought a failover of 3 s within two seconds. Lateness now counts by its square.
- A worker's wait was its oldest uncommitted event's plus its oldest unpublished commit's. One stall holds up both, so 2.5 s were reported as 5.
- Probation was 30 s, doubling to 32 minutes. Seed 8 of the simulator then found a job that stayed short of a sound worker long after its last fault. It is now 9 s, doubling to 144 s.
- The ping and the keep-alive of idle sockets are the same Kafka request, and the keep-alive's code swallowed both answers. Idle spares then went on probation.
  The simulator has no sockets and could not see that. `KafkaLogIT` does now.

## What it misses
A worker that loses a broker within 12 s of that broker's being slow is not blamed until those are over. After a full stall that cost 10.8 s, so such a stall now excuses only workers that have not been well since. It then cost 1.2 s.
While most peers' events are late too, nobody is left, even a machine that really is slow.
[The measurements](../../bench/sick/README.md#figures) are with the benchmark.
