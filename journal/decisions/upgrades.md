# Upgrades

A drain already moves keys with no stall, so an upgrade needed only a way to say no.

## Where to refuse
At admission, because a worker that has no term has touched nothing, and that works alike for our command, for a rolling restart and for
a hand-started process. The controller compares data, never code, so it may be older than both versions.

Declarations miss the commonest mistake, a codec that changed and kept its name. So a new build also decodes real cells. We first meant to ask
the owners for samples, but then an upgrade of a stopped job, or a start from a savepoint, would have had no check. The applicant reads checkpoints
from the store and the journal instead. A build that is already at work skips this, so a failover never waits for it.

## Old code must not get new state
In mid-upgrade any failover or balance may hand a range back to an old worker, which would hold it, send its events to the dead letters, or misread it.

- **Demand that each version reads the other's formats.** Safe and simple, but every change of format takes two upgrades, and even adding a state is not
  symmetric: old code would let it fall behind.
- **Let keys pass one way only.** One step, at the price that ranges wait if every new worker is lost.

We chose the second for state. For records between stages only the first can work, since every sender reaches every reader.

## Found by the simulator
- With few keys, the two ranges that a trial sampled were often empty, and broken code passed (2 seeds of 60). It now reads on until it has seen enough.
- A controller fences nobody while nobody is there to take over. A trial needs every term to have reported or been fenced. So after the loss of all
  nodes, a worker with a new build waited for ever (2 of 600). One that waits for its trial now counts as being there.

## Measured
Two workers with 906 MiB of metering state and 10,000 events/s, on three shared cores, once, with the same code on both sides: 54 s including the
warm-ups and the controller's restart. The worst second's p99 was 64 ms, against a median of 35 ms before, and all 2.9 million answers were right.
