# N10. `--secrets` does not keep out other users of the machine

**Fixed.** Rank 2, security hole.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the node's API, commands and defences.
Under the usual umask of 022, the user `nobody` found a key's state in the store, a worker's runs and the journal of a cluster with `--secrets`. That user could also make the directory first and
leave a `cluster.json` in it, whose `worker_jvm_options` the operator's `up` then ran. That field can name a Java agent.

## Cause
`ClusterDirectory`, `WorkerDirectory` and `DirectoryStore` create directories with the default mode, and `ClusterDirectory.find` trusts a file of any owner.

## Fix
A cluster, a worker, a broker and a store create their directories with mode 0700. In a cluster's or a worker's directory that was there already and is open, the subdirectories are closed instead, which also mends those of an older build.
Every command refuses a cluster whose directory, record or subdirectories belong to neither its user nor root, or whose directory anybody may write to. A worker refuses a cache directory of another user.

So root can no longer run commands on another user's local cluster with `--dir`, and a store that several users share must be made first. A store's or a lone broker's directory that exists keeps its mode.
The directories above a cluster's are not checked: whoever owns one can swap what is in it.

## Test
`LocalClusterBugsIT.otherUsersCannotEnterTheClustersDirectory` and `aRecordThatAnotherUserPlantedIsRefused`, which runs only as root, were expected failures before the fix. `ClusterDirectoryTest` covers directories that exist, and the store.
On real processes, the other user can no longer read the state, and the planted directory is refused.

## Attacked
After `up --secrets` in an open directory that was there already, the user `nobody` could read only `cluster.json`, which has the job's parameters, and three files with no state and no key in them ([E11](bug-E11-cluster-record-is-readable.md)).
By reading, the pods of `deploy/kubernetes` are not affected: they make their own `runs` in an empty volume, and their store is S3. The directories above a cluster's are still not checked ([E10](bug-E10-directories-above-a-cluster.md)).
