# K68. Faults and set-ups that no test has

**Open.** Rank check, weak check. No run under load on real processes has an unclean election or a suspended machine, only the check of the promises has clock jumps, idle partitions, time to live and remedies under faults, and nothing has run on Docker, Kubernetes or NFS. Try your own deployment under faults before you rely on it.

## How it showed
It was found by reading. Besides the above, `tidewater chaos` never runs operations together with disasters. The four pairs in `RemediesTogetherTest` have not run on real processes.
The `Delete` and `Alter` ACLs are untested, and so is a rolling upgrade of Tidewater itself.

`EmptiedVoterIT` and `TruncationIT` skip themselves on Kafka 3.9. Other tests do when a program or a JDK 17 is missing, and the starter's tests do below JDK 25.

## Cause
The faults that were built are those of moves and failovers. Several of the worst bugs of `6bfbb9f` lay just in what was left out.

## Fix
[The check of the promises](../promises/README.md) now has traps for a broker with an old or an empty disk, and trials for clock jumps, idle partitions, time to live and two remedies under faults. The page of each bug that was fixed names the test for its own fault.
Nothing has been tried yet for the rest. Each should become a new fault or operation of `tidewater chaos`.

## Test
There is none. A fault that is never made fails no assertion.
