# A failover with the working set in the store

## The problem
Failover had looked fine at 10 GB a worker, at under 2 s. But those kills came in the middle of a quarter hour, when the journal's
last 32 MB has most of what events read. We then killed an old owner two seconds into a grow, one second after a quarter hour began, with
a million meters on 2-core workers and S3. **Events waited 25 s.** Every one of them needed a value that was only in the store.

The new owners' cores were full, and their loops were runnable but not running for up to 80% of the time. On these machines a request to the
store costs about a millisecond of processor time, and 100 MB cost a second. So in 3 s a worker can have some 3,000 blocks, or
some 200 MB. It needed 15,000 pages a second.

## What we tried
One run each, with 800 slots of history. The changes add up.

| change | longest wait, s |
| --- | --- |
| none: 256 threads read single blocks, while runs came at the pacer's 6 to 20 MB/s | 25 |
| runs of up to 128 MB come unpaced while events wait for the store; 32 readers a core; reads that the disk can answer stay out of the store's queue | over 15 |
| values and collections in separate runs, and many misses wait for the values' runs rather than race them | **1.7** |

The second row was a wrong guess: that what was written lately is in small runs. Merging had mixed the values into runs of
20 to 100 MB of history, so "the working set" was 2 GB a worker, and fetching it took the cores from the events.

With the full history the same kill still cost 5.1 s, and 2.5, 2.6 and 3.3 s at 1 GB a worker. The values came quickly, but the backlog then stood
still: the move's deadline kept the big runs coming at 40 MB/s, which is half of such a machine. They now stand aside for a few seconds while events
are far behind (`546900c`). At 1 GB that gave 1.4, 1.9 and 2.3 s, on other machines. At 10 GB it gave **2.8, 2.5 and 1.2 s**.

## Where the rest goes
From the logs of kills at 10 GB a worker; the last three rows are from a rehearsal with two old owners, which was stopped before its final check.

| step | s |
| --- | --- |
| the killed process takes its time to close its connections | 0.3 to 0.8 |
| the controller fences its term and finishes its outputs | 0.2 |
| the new owner reads the journal, and meanwhile the runs of values from the store | 0.4 to 0.8 |
| it folds the spans, and works off the backlog | the rest |

At 1 GB the same three clusters took 1.2, 1.1 and 1.1 s over the kill itself, so the wait doubles with ten times the state, where the target is 25%.
No one step is most of it. The next thing to try is sharing a dead worker's ranges among all the others at first, and not giving them to one spare.

## Two families of runs
A snapshot now writes two files, one of cells that are a whole state and one of cells with a sub-key. Each family is merged by itself.
A name is in one family only, so reads need not know, and the order of layers matters only within a family.

- *One file with two regions* saves a request for each snapshot, but merging would then rewrite gigabytes of history to keep megabytes of values tidy,
  or leave the values spread over every file.
- *A family for each state,* as RocksDB's column families, multiplies the files by something that the job's author chooses.
- *A separate copy of the cache,* written now and then, is a third kind of twin to keep right and to collect.

The price is twice as many files and uploads, and two reads in place of one for a small cold key that has both kinds of state. A job whose values
are themselves gigabytes gains nothing, and still depends on single reads.

One thing nearly went unseen. A new key used to be recognised by every filter saying no. With the runs of entries passed over by their names,
no read could say that any more, and each of a new key's writes would have made a page of its own. Their filters are now asked too.
