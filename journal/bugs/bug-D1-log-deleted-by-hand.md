# D1. A broker whose log had been deleted by hand led it, and the others erased theirs

**Fixed.** Rank 2, lost data.

## How it showed
Found by a reviewer who attacked the fix of [B1](bug-B1-emptied-last-leader.md).
A partition's last leader was killed, that partition's directory was deleted, and the broker was started again. All ten acknowledged records were gone from all three replicas.

## Cause
The proof of [B2](bug-B2-old-broker-disk.md) vouched for the directory as a whole, so the broker skipped the checks of [B1](bug-B1-emptied-last-leader.md).

## Fix
A disk is no longer proven if it lacks the quorum's log, or one that Kafka's list of high watermarks names. Nor is it if any of its files changed more than two seconds after the last tick.

**Cost.** A start looks at each file's time. Whoever touches the files of a stopped broker has it wait for the others, as after a reboot.

**Not covered.** A log that is cut or swapped for an older one while the broker runs or within two seconds of its end, and one that is deleted in that time and is under five seconds old.

## Test
`StaleDiskIT.aLastLeaderWhoseLogWasDeletedByHandCopiesItBeforeItLeads` loses the records without the fix. Three cases of `ContinuityTest` fail without it too.

## Attacked
A log that was deleted after a clean stop, while its partition had another leader, could still be elected. That is [Z2](bug-Z2-log-deleted-after-a-clean-stop.md).
