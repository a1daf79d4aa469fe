# I1. A worker that came back after many failures could take from a dozen others

**Fixed.** Rank 3, broken promise.

## How it showed
Found by the simulator.
`FleetSimulationTest` allows a worker 12 peers. About one seed in 30 gave 15, on `6bfbb9f` too, so any change that shifted the simulator's dice could fail the build.

## Cause
After a dozen failures, the workers that took the lost ranges are each just over the ceiling, and each gives only its excess. If one or two workers come back before the rest, they get all
those small gifts. `FewerSources` diverts such gifts, but not if that left the taker under its floor, or if the gift joined another of the taker's ranges.

## Fix
Above eight sources neither exception holds. That taker can stay light until the next plan, and a diverted gift can add a reader. No worker gets more than it could before.

## Test
`SequenceTest.theFirstWorkersToComeBackAfterManyFailuresTakeFromFewOthers`. Without the fix its fleets have up to 12 sources. The fleet's test and its limit are unchanged.
Seeds 1 to 50 of its larger fleet now have at most 11 peers.

## Attacked
Four more seeds with 192 workers had at most 10 peers, and eight with 100 workers at most 9.
