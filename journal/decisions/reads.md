# Reads that never go back in time

**Problem.** A read by key goes to the key's owner. But a worker that was paused may have been fenced without knowing it, and a newer owner may
already have published later results. And what an owner has in memory is ahead of what it has committed.

The rule comes from the design. The other options were set down afterwards, by reasoning: none was timed against it.

| option | why not |
| --- | --- |
| answer from memory | It shows state that a crash can take back. |
| answer from committed state at once | A fenced owner shows the past. It is kept as `stale=true`, for callers who accept that. |
| a lease from the controller | Safety would rest on clocks, and a pause between checking the lease and answering defeats it. |
| **hold the answer until a commit that was sealed after the request counts** | It costs a read about one commit. |

That one commit proves both things: the state is committed, and the worker had not been fenced when the request came.

**A hole in the first draft.** A worker that has released a range is not fenced, so its commits go on counting, and proved nothing about that range.
A released epoch now refuses reads. [The model](model-checking.md) finds the stale answer without that, and three [planted bugs](planted-bugs.md) guard reads.
