# E10. The directories above a local cluster's are not checked

**Open.** Rank 3, security hole. Another user who may write to a directory above a local cluster's can swap that cluster's for their own between a command's check and its use. Keep `--dir` under directories that only you and root can write to.

## How it showed
It was noted with the fix of [N10](bug-N10-other-users-of-the-machine.md). A cluster is accepted in a directory that anybody may write to and that has no sticky bit. The swap itself has not been staged.

## Cause
`ClusterDirectory.requireOwn` looks only at the cluster's directory and what is in it. Every later use goes by path.

## Fix
Nothing has been tried yet. Walk up the real path, and refuse a directory of another user, or one that others may write to and that is not sticky.

## Test
`ClusterDirectoryTest.aDirectoryThatAnybodyCanSwapForAnotherIsRefused` is expected to fail.
