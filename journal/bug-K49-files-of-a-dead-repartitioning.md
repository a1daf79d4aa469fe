# K49. A controller that dies while it repartitions a savepoint leaves files for ever

**Open.** Rank 3, broken promise. A controller that dies while it restores a savepoint on another number of partitions leaves its uploads in the store for ever. Delete them by hand once the job runs: they are the runs of the job's name under an instance that has no marker.

## How it showed
It was found by reading, and the simulator confirms it: ten minutes after the next controller had started the job, the first one's run was still in the store.

## Cause
Each attempt names its files after an instance of its own, which is logged only if the attempt ends. A job's collector takes only the files of its own instance.

## Fix
Nothing has been tried yet. Log the instance before the first upload, so that the next attempt uses it and its collector takes what is left.

## Test
`StoredStateTest.whatAControllerUploadedBeforeItDiedInARepartitioningIsCollected`, in the simulator, is expected to fail.
