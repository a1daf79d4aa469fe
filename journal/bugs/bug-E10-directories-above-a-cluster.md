# E10. The directories above a local cluster's are not checked

**Fixed.** Rank 3, security hole.

## How it showed
Found during the fix of N10; whether by its developer or by a reviewer is not recorded.
It was noted with the fix of [N10](bug-N10-other-users-of-the-machine.md). A cluster is accepted in a directory that anybody may write to and that has no sticky bit. The swap itself has not been staged.

## Cause
`ClusterDirectory.requireOwn` looks only at the cluster's directory and what is in it. Every later use goes by path.

## Fix
Every command now walks the directories above the cluster's, both as named and with links followed. It refuses one that another user owns, and one that others may write to and that is not sticky, as `/tmp` is.
A group counts as others unless it is named after the owner, and that now goes for the cluster's own directory too. Directories that `up` makes on the way are closed to others' writes whatever the umask.

Directories that also hold Tidewater itself are passed over, since whoever can change those can replace the program. So a source tree works wherever it is checked out, and whoever owns it.

**Cost.** A cluster that lies under such a directory is refused, by `down` too, until the `chmod` that the error names.

## Test
`ClusterDirectoryTest.aDirectoryThatAnybodyCanSwapForAnotherIsRefused` was an expected failure before the fix, and now checks the way out too. Its neighbours have a link, a deeper place and a sticky directory.

## Attacked
A link to a link escaped, since the directory that holds the second is neither on the path as named nor on the real one. Each link's target is now walked too.
`ClusterDirectoryTest.soIsOneWhoseLinkLeadsThroughALinkThatAnybodyCanReplace` failed before that.
