# The fleet on separate machines

**The question.** One fortieth of the fleet [keeps the promise](hard-moves-on-separate-machines.md) on the public load. One machine cannot hold 200 GB on 32 workers,
let alone 2 TB on 320. Does the cost of a move stay what it was when there are 12 and then 120 new owners at once? What in the controller, the brokers,
the store or the benchmark itself stops growing with them?

**The smallest cluster that answers the first half** is a tenth: 32 workers of 2 cores, 13 stores (for their disks), 3 brokers, 2 loaders and 2 controllers.
It is also the rehearsal of the whole. Brokers, loaders and spares are added only when the import has ended.
