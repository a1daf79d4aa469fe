# K60. `deposed-broker` was made milder, and has never caught the bug that it is for

**Fixed.** Rank check, weak check.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
The operations `deposed-broker`, `quota` and `compacted-output` of `tidewater chaos` [all passed on 0.1](../decisions/operations-in-chaos.md#does-01-fail), which is known to go wrong under each.

## Cause
- **`deposed-broker`.** This is from reading. Every trim makes the controller ask the next broker who leads, and these runs trim every second. So it learns of the new leaders about as soon as the workers do, and is never misled at a cut.
  A first sharper form only waited for results and burdened a later stage more. A build with no confirmation in `Cut` and no refresh by age passed it (seed 9661).
- **`quota`.** Half the time it limits only fetches, no worker joins under it, and the drill compared only the terms from before it.
- **`compacted-output`.** For a producer that it remembers, Kafka keeps the last batch's header, so the job never has to reason about the holes.

## Fix
There are [new drills](../../verify/README.md#operations), which come only by name, so that old seeds mean what they did. The three old operations are as mild as before. Each drill was run once on a build without the safeguard, and on one with it.

| drill | what was taken out | the drill found |
| --- | --- | --- |
| `deposed-at-a-cut`, seed 9664 | `Cut` asks `estimateExtent`, and not `extent`. | Complete savepoints lacked sales (P10, 414 checks), and the job that started from one lacked results. |
| `quota-in-a-failover`, seed 9662 | `FailureDetector` ignores `throttled()`, and times a new worker's silence from its admission. | Two sound workers were fenced, one for each cause. |
| `compacted-and-forgotten`, seed 9663 | `ProducerTrace.Scan` counts no hole between batches. | The job stayed healthy, and published 10 records twice. |

`deposed-journal` deposes the leader of the journal and of the control log. It has only been run on a sound build.

## Test
The runs above are the evidence, and [the list of runs](../runs/promise-checks.md) has their controls. CI runs none of these drills, since each takes minutes.
