# A job no longer runs at feature level 0

## The problem
Level 1 had 26 features behind 44 gates, and each gate kept a second path alive: commits that wait for a floor, records that cannot go in parts, savepoints that share nothing, a planner without demand.
A `join` could not be right at level 0 at all, and had a gate of its own that stopped it. Only a job of `f82a90be` that had been pinned needed any of this.

## Options
| option | |
| --- | --- |
| Keep the paths | Every change had to be right on both. |
| Admit workers at level 0, and hold their input until the usual raise | They would still write checkpoints and finish moves in the old formats, so most gates would stay. |
| Admit nobody until the usual raise | That raise waits for the store's copy of the control state, which waits for moves. A job that had stopped in a move would never start. |
| **Admit nobody, and raise as soon as the old terms have ended, with no copy** | Chosen. A leader that recovers from an older copy just raises again. |

Three gates remain, all in the leader. One keeps the replay of an old control log the same. The other two close a term of `f82a90be` without trusting its floors or leaving its outputs to heirs.

## What it costs
A pinned job loses its way back to `f82a90be`, so `--feature-level 0` is refused with the step to take.

Five tests of behaviour at level 0 went with that behaviour. The simulator can no longer write the old formats, so `EarlierBuildsIT` is what checks them, on data that `f82a90be` really left.
The simulator's rolling upgrades now begin at level 1. `FeatureLevelsTest` starts this build on a job that older nodes left in a move and a savepoint, and `LevelZeroTermsTest` on a term with an unpublished result.
