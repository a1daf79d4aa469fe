# Closing an epoch, and telling workers

Decided on paper and then checked by the model ([model-checking.md](model-checking.md)).

## When is an epoch closed?
A new owner must not publish a key's results ahead of its predecessor's. The first design had two signals: "released",
after which the successor may process, and "published", after which it may commit. That overlaps the successor's first
fetch with the predecessor's last publish, one local round trip. But both signals need a path for lost messages, for
failover and for chains, and the successor's ranges would commit at different times.

We made it one: an epoch is closed when its release counts **and** its outputs are published. A closed epoch is then just
a checkpoint, the same whether it came by release, by fence, or by never having begun.

## Must siblings be at one offset to merge?
Requiring it means a protocol to line two ranges up, perhaps on different workers. Instead a joined checkpoint starts at
the lower offset and lists the slices that are ahead, whose records it skips. Any ranges can then be cut and joined in
one plan, and the planner need not know about offsets.

## Do workers read the control log?
If they did, a plan of 200 KB would be fetched a thousand times from one broker at the very moment that latency matters,
and each worker would have to apply every plan in order so as never to fold A → B → A into "still mine". Instead the
controller sends each worker its whole assignment, with a version, until the worker's heartbeat shows that version. It
lists every epoch that is not known to be closed, so a lost or skipped message changes nothing.

## How does a finisher know what was published?
- *Resend fixed batches and let the broker drop the copies.* No reads at all, but it doubles outputs if the job has been
  down for longer than the broker remembers a producer, and a slow publish can never catch up by sending more at once.
- *Note each output partition's offset in commits, and read from there.* There is none for a partition's first use, and
  one for a seldom-used partition is hours old.
- *Read from the time of the oldest unpublished commit.* Short in every ordinary case. If a clock has jumped back, the
  search finds nothing, the broker refuses the next batch, and later searches start earlier. We chose this.

Review found that our first widening, eightfold on each refusal, would scan a whole partition within a second whenever a
batch was merely slow to replicate. It now doubles once a second.
