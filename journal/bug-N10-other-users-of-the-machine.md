# N10. `--secrets` does not keep out other users of the machine

**Open.** Rank 2, security hole. Other users of the machine can read a cluster's state from its files even with `--secrets`, and one who makes the cluster's directory first can have `up` run JVM options of theirs. Make the directories of clusters, workers and stores yourself, with mode 0700, and not under `/tmp`.

## How it showed
Under the usual umask of 022, the user `nobody` found a key's state in the store, a worker's runs and the journal of a cluster with `--secrets`. That user could also make the directory first and
leave a `cluster.json` in it, whose `worker_jvm_options` the operator's `up` then ran. That field can name a Java agent.

## Cause
`ClusterDirectory`, `WorkerDirectory` and `DirectoryStore` create directories with the default mode, and `ClusterDirectory.find` trusts a file of any owner.

## Fix
Nothing has been tried yet. Create a cluster's and a worker's directory with mode 0700, and refuse a cluster directory or a `cluster.json` that belongs to somebody else.

## Test
Two tests of `LocalClusterBugsIT` are expected to fail: `otherUsersCannotEnterTheClustersDirectory`, and `aRecordThatAnotherUserPlantedIsRefused`, which runs only as root.
