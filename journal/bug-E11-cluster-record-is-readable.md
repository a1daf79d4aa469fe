# E11. Other users can read `cluster.json` in a directory that was open already

**Open.** Rank 3, security hole. If a local cluster's directory existed before `up` and others may enter it, they can read the job's parameters in `cluster.json`. Let `up` create the directory, or use `chmod 700` on it.

## How it showed
In an attack on [N10](bug-N10-other-users-of-the-machine.md), the user `nobody` read that file after `up --secrets`.

## Cause
Such a directory is left open, since it may hold other things, and `ClusterDirectory.write` creates the record with the default mode.

## Fix
Nothing has been tried yet. Create the record's draft with mode 0600.

## Test
`ClusterDirectoryTest.inADirectoryThatOthersMayEnterTheyCannotReadTheRecord` is expected to fail. It is skipped under a umask that hides the bug.
