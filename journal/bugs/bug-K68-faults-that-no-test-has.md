# K68. Faults and set-ups that no test has

**Open.** Rank check, weak check. Nothing has run on Docker, Kubernetes or NFS, no run under load has an unclean election of an input or a journal, and CI runs none of the trials with clock jumps, suspensions or remedies under faults. Try your own deployment under faults before you rely on it.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading. Besides the above, the four pairs in `RemediesTogetherTest` have not run on real processes, and no test takes the `Alter` right away.

`EmptiedVoterIT` and `TruncationIT` skip themselves on Kafka 3.9. Other tests do when a program or a JDK 17 is missing, and the starter's tests do below JDK 25.

## Cause
The faults that were built are those of moves and failovers. Several of the worst bugs of `6bfbb9f` lay just in what was left out.

## Fix
[The check of the promises](../../promises/README.md) has traps for a broker with an old or an empty disk, and trials for clock jumps, idle partitions, time to live and two remedies under faults. The page of each bug that was fixed names the test for its own fault.
Four more faults can now be made, and [each has been run](../runs/promise-checks.md#the-runs-of-8f8842b8).

| fault | where | what it leaves out |
| --- | --- | --- |
| an unclean election under load | `tidewater chaos --operation=unclean-election` | Only an output loses its tail. |
| a suspended machine | the trial `suspension` | It lasts 15 s, and no broker is suspended. A preloaded library holds the clocks back. |
| operations together with disasters | `tidewater chaos --operations --disasters` | The storms have no purged, expired or compacted output. |
| a rolling upgrade of Tidewater itself | the trap `new-release` | The two builds that were tried cannot talk to each other, so no range moved from one to the other but by a failover. Nothing goes back to the earlier build. |

Nothing has been tried yet for the rest.

**The trials stay out of CI on purpose.** Those with clock jumps and suspensions take nine minutes together, and judge timers to within 1.5 s, which a crowded machine cannot keep to. `verify/release-checks.sh` runs them before a release.
CI has the same faults in the simulator, where time is exact: `CLOCK_JUMP` and suspensions in the random runs, and lost tails in scripts such as `LostTailsTest`. That does not test the real clocks or the Kafka adapter under them.

## Test
`ShortExpiryIT` has a trim without the `Delete` right. Nothing is expected to fail, since a fault that is never made fails no assertion.
