# A14. Skipping the timer of one sliding window lost the windows after it

**Fixed.** Rank 2, lost data.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested what a job's author relies on.
Ten windows held one click, and the code after them threw for the first. After `skip-record --timer`, none of the other nine came, and the job was healthy.

## Cause
Each sliding window sets the next one's timer, and a skip dropped that with the rest of the call.

## Fix
When it skips a timer, the engine asks `TimerFunction.successorOf` for one to set in the same commit, and sliding windows name the next window's. A first attempt gave each window two timers, one for the
chain and one for the result. That doubled the timers of every job with sliding windows, which `WindowsTest` forbids.

It costs nothing until a skip. The skipped window's first pane stays in state, as a skipped tumbling window does.

## Test
`SkippedWindowTest`, which fails without the fix. On real processes the first reproduction now gives the nine other windows.

## Attacked
By reading only. The timer that a skip sets is always later than the skipped one, so no window fires twice, and after a key's last window it finds no pane and sets no other.

Later, in the simulator, two windows were skipped whose size is no multiple of their slide, with the worker killed just after each order. Every other window came once with its right count, also behind `inTimeOrder()` and beside a time to live.
