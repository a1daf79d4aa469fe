# C6. A node took another job's controller for its own

**Fixed.** Rank 1, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested the control plane, savepoints and operators' procedures.
Job alpha's standby was stopped, and job beta's controller was started at its address. Beta's controller evicted alpha's workers ten times in 20 s. Alpha's worker answered a read
with beta's value, and a rescale that was sent to it shrank beta. A copied configuration did the same, which was reported as N5.

## Cause
Only two messages named their job, and those only by its name. A controller took any heartbeat and any call.

## Fix
A `JobId` is the job's name with the topic id of its control log. Each node gets that id from its own Kafka, so it trusts no peer for it. It differs for the same name on another Kafka, and for an
earlier job, whose control log had to be deleted. A controller declines a call, and drops a join, a heartbeat or a report of a hang, that names another job.
A node asks Kafka again every two failure timeouts, so one that outlives its job stops answering for it within seconds, and can join the job that now has the name.

It costs one optional field in five messages, and one metadata request from each node every three seconds. A worker no longer joins before Kafka has answered it.
Once a control log has been deleted and created again, reads fail with that cause, where the old leader used to go on routing them.

A node of an older build names no job and is treated as before, so the protection is whole only when all nodes have this one. A command-line tool is no node, and talks to whichever job is at its URL.

## Test
`OtherJobsTest` runs two jobs on one network, with different names and with the same, and one job whose control log is replaced. All its cases fail without the fix.
Run again on real processes, no worker was evicted, and the read, the status and the rescale were refused with both jobs' names.

## Attacked
Kafka told every node another id for the control log for 20 s, as a broker that is behind might. The job went on by itself once the id was right again (`OtherJobsTest.aJobGoesOnOnceABrokerNoLongerTellsOfAnEarlierControlLog`).
A running job of the build before the fix was upgraded with this one, on real processes, and every count was right. A node of the older build is still not protected, as is said above.
