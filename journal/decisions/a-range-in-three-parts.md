# A range in three parts: order, state, and what connects them

## The problem
A review of 9d552cb60 found that `RangeProcessor` had 869 lines and 36 fields. Work on the order of calls and work on state both had to edit it. Whether an event could run was decided in three places, and
two more repeated those rules for the status. Nineteen files outside the cache named its classes, so no other layout of state could be tried.

## What we built
- `worker.order` has the `Sequencer`, which says what a range does next. It sees timers, started calls and tables through three small interfaces, and no state.
- `worker.state` has the interfaces of a backend, and `StateBackendContract` tests them. Only `TermContext` names the implementation.
- `RangeProcessor` connects the two. `FailurePolicy` has skips, dead letters and blocking, and `RangeCheckpoints` seals commits.

Both extractions left the simulator's fingerprint unchanged for five seeds of each of its 29 jobs. A fingerprint covers every scheduled action and every byte that leaves a node.
Merging the waiting rules came afterwards, and changed fingerprints, since asking for the status no longer starts loads.

## Options
| question | tried or weighed | chosen |
| --- | --- | --- |
| What does `next()` return? | A record that carries the event would allocate for each one. Returning the timer itself would begin loads of timers before the turn's budget is checked, which changes fingerprints. | Constants. The event is the input's head, and the timer is asked for next. |
| Where do a key's places in a commit go? | Fields of the cached key, as before, would have to be in every backend, and cost 20 bytes for each key in memory. A map by handle would break with handles that are reused. | `TouchedKeys`: a table for each range and commit, by the key's bytes, in arrays that are used again. It costs an event one probe of a small table. |
| Where does a held value go? | In that table too. But every read must see it, so every read would probe. | It stays with the handle. |
| `TermContext` | Moving it whole makes a cycle, since it held three classes of `migration`. | Those three are in `MigrationContext`. Commits and metrics no longer import `migration`. |

## What it costs
In a loop in memory, on a busy machine, a plain event allocates 351 bytes before and after. It took 550 to 620 ns before, and 650 to 790 ns after. The later build also had the other changes of that day.
A profile puts about 3% on `TouchedKeys`, and the rest of the difference is unexplained. Nobody has measured it on a quiet machine.

## Wrong guesses
We expected the table by bytes to change a few fingerprints, since it remembers a key that the cache has evicted within a commit. No seed did that.
We first had a held range show its hold whenever it waited for anything, even for its first read. The leader takes a stream's wait for its table as the moment to fix the table's ends, so two tests of backfills saw an empty table.
Five seeds in 29 separate JVMs took 46 CPU-minutes, nearly all of it in the compiler. One JVM took 13.

## What the status shows now
The sequencer's last answer. Two things differ from before. A range that is held shows why even if it has only timers to fire. A journal that is slow shows as `commit` only once the range has nothing else to wait for, or no room.
