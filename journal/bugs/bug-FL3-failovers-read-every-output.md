# FL3. A slow store made failovers read every output partition

**Fixed.** Rank 3, outage.

## How it showed
In [the fault run with 2 TB](../runs/the-fleet-on-separate-machines.md#the-whole-under-faults), a third of the workers and brokers were killed.
The controller then read the outputs at 230 MB/s, and 31 failovers were still blocked after four minutes.

## Cause
After an election in its journal, a failover asks the partitions in the term's [scope](../../docs/protocol/lost-tails.md) for results of lost commits. First it lists the store, for notes that widen the scope.
Each failover made its own listing, of a store with 192 servers, and took all 960 partitions for its scope if that failed or lasted for one failure timeout. About 30 did.

That fallback was taken to cost one question for each partition. But a broker does not remember a producer that never wrote to it, so nearly every one of those searches read records.

Our first guess was that they read each partition from its beginning. They do not: a term has a recent floor even where it never wrote.
They read the last few minutes, once for each term. That cost remains wherever a scope really is wide, as [FL4](bug-FL4-each-failover-reads-the-outputs-again.md).

## Fix
`ScopeFinder` makes one listing at a time, which serves all the terms that were fenced before it began. It repeats one that fails, and falls back to every partition only after ten failure timeouts.
The controller of that run was restarted with this fix, and the failovers ended 15 to 32 s later. Some of them still waited for partitions within their scopes, and we have not shown why.

## Test
`OutputScopeTest` has a store that is slow, one that fails for a while, failovers that share a listing, and a term that is fenced after a listing began.
The last catches the planted bug `trust-a-listing-from-before-the-fence`.
