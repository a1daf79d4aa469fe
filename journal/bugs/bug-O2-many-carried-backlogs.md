# O2. Many fenced terms that had carried their backlogs could still fill a controller's memory

**Fixed.** Rank 2, outage.

## How it showed
It was found by a reviewer who attacked the fix of [L1](bug-L1-blocked-output-killed-controllers.md). Forty finishers, each behind the same offline partition and with one commit that carried 100 KB, held 4 MB where they were to share 300 KB.
With the shipped settings a commit can carry 14 MiB, so about 70 such workers would fill a controller's heap. One `resume-output` fences all workers that are blocked.

## Cause
Each finisher may hold one commit beyond its share. That is little for an ordinary commit, but a commit that carries holds the worker's whole backlog.

## Fix
While all finishers together hold over 128 MiB, none takes another commit on its second reading, and `status` says that it waits for other failovers. Cutting a commit into pieces was weighed,
but each piece would cost another fetch of the whole commit.

Such a failover may now wait for one that is blocked on another output. Its own doubts show only once it has had its turn, so `resume-output` may have to be run more than once.
A failover whose outputs fit in its share never waits. The limit does not count the journal records that are being fetched and decoded.

## Test
`FinisherTest.manyTermsThatEachCarriedABacklogTakeTurnsAtTheMemory`, which fails without the fix. It was not run with so many real workers.

## Attacked
Sixty finishers with backlogs of uneven sizes were started while their output came and went. They held less than their share and one commit, all ended, and each record came once.
