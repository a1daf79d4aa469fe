# A worker with 50 GB

**The question.** At 10 TB a worker has 50 GB, and its disk may be smaller. State beyond the disk has only been tried with megabytes.
Does such a worker keep up, move and fail over? One machine has no room for that state in the store and on two workers.
The smallest cluster that answers it has three workers, one broker, a loader, a controller, and six stores for their disks.
