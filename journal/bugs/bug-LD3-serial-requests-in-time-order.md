# LD3. Behind `inTimeOrder()`, a service's requests went one at a time

**Open.** Behind `inTimeOrder()`, a service's requests go one at a time if the function looks at a broadcast table before it asks. In other jobs they overlap, also where such a lookup follows the request.

## How it showed
Found in an outside test of d85756c7. 2,000 keys with a service of 100 ms took 210 s, against 4 s behind a window.

## Cause
A timer could make a request only once it was due. In a source's stage each event moves the watermark past one timer, and the next event waits for that timer. So only one was ever due.
With little lateness the later timers had not even been set, since their events had not had their turns.

## Fix
`TimerForesight` lets a timer ask as soon as the events that have been read show that nothing else can run on its key first. A timer whose event only awaits its turn is run over that event's writes.
Results still take effect in the order of the log.

Letting other keys' events overtake a waiting timer would have been simpler. We did not build it, since the watermark that a timer sees would then depend on the service's speed.
While building the fix we found that `removeRange` only forgot a call's own writes, which would have left the event's cells behind. Such a call now deletes the range.

## With a broadcast table
A timer's lookup time is not known before it is due ([WV1](bug-WV1-early-requests-and-broadcast-tables.md)), so at first a range with lookups had no foresight.
Now an early timer runs until it first needs that time: at a table, or at a record that takes the time along to a later stage. It is parked there, and given its time once it is due.
To run it afresh with its replies kept would have repeated every request that has no `equals`.

A stage behind another has no foresight if it leads to a lookup, and needs none: each of its senders' marks makes many timers due together.

## What is left
A timer that looks up a row and then asks cannot ask early. At feature level 3 the cut of the event that will make it due is known by then. But the key's floors may still rise, as when the timer's own event comes from another partition of a grown input, and the twins have no services with which to check a narrower rule.
`OrderedRequestsTest.requestsOverlapBehindALookupToo` is expected to fail.

## Test
`OrderedRequestsTest`. Its three cases of overlap fail without the fix. Three planted bugs cover the guards of the foresight.
No test shows that the parking is needed. We planted its loss, and the rows stayed right, since with one partition and exact cuts an early timer's turn is already the final one.

## Cost
None until one of a range's timers has called a service. From then on, a turn that runs events ahead also passes once over the pending events and timers, and an early timer's commit repeats its event's writes.
More requests can be open at a failover, and so be repeated, up to `maxInFlight` as for events. No message or stored format changes, so the size of the fleet does not matter.

## What a fix needs
It was left out of 0.3.0. A request that is sent with the wrong row cannot be taken back, and timers with lookups are where most recent wrong answers were.

1. A proof, before a timer is due, that no event can still raise its key's floor. One partition with no growth and exact cuts is the likeliest case to begin with.
2. Services in the twins, so that the rows of early requests are compared with those of a calm run, among moves and growths.
3. A planted bug that such a run catches. There is none for the parking today.

Until then, look the row up before `inTimeOrder()` and carry it in the record, if the row of the event's arrival will do.
