# K7. A worker that was frozen together with its clocks published a result again, out of order

**Fixed.** Rank 1, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
A worker was frozen with a commit on its way, for longer than the broker remembered its producer, and both its clocks stood still. A spare went on to result 20.
The worker woke, took the acknowledgement for fresh evidence, and the output ended "19, 20, 11".

## Cause
The publisher judged the age of its evidence by the node's own two clocks.

## Fix
The broker judges it, as [B3](bug-B3-held-back-batch.md) describes, along with the costs. A clock that stands still makes a batch's stamp older, so the topic refuses it. The worker then
searches, and finds that it has been fenced. A clock that runs ahead is corrected by the commit's own answer before the stamp is used.

## Test
`HeldBackOutputTest.aWorkerThatWasFrozenWithItsClocksRepeatsNothing`, which fails if outputs are left unguarded, and `aWorkerThatWasFrozenWithItsClocksButNotFencedGoesOn`.
When the first reproduction was run again, all 20 events had one result each, in order.

## Attacked
See [B3](bug-B3-held-back-batch.md#attacked). A worker that is suspended, and learns the brokers' time again before it looks at its outputs, does not send on its old evidence. `LateOutputTest` now has that case.
A freeze that is shorter than the limit can still bring a skipped record late ([K24](bug-K24-skipped-record-comes-late.md)).
