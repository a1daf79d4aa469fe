# E11. Other users can read `cluster.json` in a directory that was open already

**Fixed.** Rank 3, security hole.

## How it showed
Found by a reviewer who attacked the fix of [N10](bug-N10-other-users-of-the-machine.md).
In an attack on [N10](bug-N10-other-users-of-the-machine.md), the user `nobody` read that file after `up --secrets`.

## Cause
Such a directory is left open, since it may hold other things, and `ClusterDirectory.write` creates the record with the default mode.

## Fix
The record's draft is made anew with mode 0600. A record that an earlier build wrote is replaced by the next command that starts or stops a process.

## Test
`ClusterDirectoryTest.inADirectoryThatOthersMayEnterTheyCannotReadTheRecord`, which was an expected failure before the fix. It is skipped under a umask that would hide the bug.
