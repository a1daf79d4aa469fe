# D4. A `--give-up` that was left in a script gave up a broker that had come back

**Fixed.** Rank 2, lost data.

## How it showed
Found by a reviewer who attacked the fix of [B2](bug-B2-old-broker-disk.md).
Broker 1 was once started with `--give-up 3`, and broker 3 later came back. In the outage of [B2](bug-B2-old-broker-disk.md), broker 1 had the option again and did not wait.
Broker 2, which lacked 100 acknowledged records, then led every partition.

## Cause
The option held for every start that had it.

## Fix
Once a broker sees the one that it gave up serving again, it notes that in `DIR/came-back-ID`. Later starts ignore the option for that id, and say so. A start without the option removes the note.

**Cost.** To give the same id up twice in a row, the operator deletes that file.

**Not covered.** An empty disk, or a copy from before the broker came back, has no note. It cannot tell a forgotten option from a meant one, and obeys it.

## Test
`StaleDiskIT.anOptionLeftInAScriptDoesNotGiveUpABrokerThatHasComeBack`. Without the fix it loses records.
In one of two such runs, the broker with the old disk and the option did not start to serve within two minutes, and its log was not kept. Seven more starts of that kind all succeeded, so the cause is unknown.

## Attacked
That start was made 28 more times on real brokers, with the second broker paused for up to five seconds, and half of them after an earlier `--give-up`. Each served within 23 s, so the cause is still unknown.
