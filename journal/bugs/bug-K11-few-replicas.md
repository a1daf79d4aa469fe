# K11. A job that was made while a broker restarted got too few replicas

**Fixed.** Rank 1, lost data.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
With Kafka's own default of `default.replication.factor=1`, and one of three brokers down at the first start, all the job's topics got two replicas and `min.insync.replicas=1`.
One lost disk could then lose acknowledged commits, and the job called itself healthy.

## Cause
`KafkaTopics` counted the brokers that were up, and asked less of a topic that had fewer replicas.

## Fix
Topics are created with three replicas. Kafka 4.4 does that even while one of three brokers is down, and with fewer brokers a controller waits and says why. `--replicas N` asks for another number.
A lone `tidewater broker` still needs no option. It is recognized by what it was set up to be, and not by who is up: the only broker that Kafka knows, the only voter, and an explicit `default.replication.factor=1`.

An existing job still starts. `status` reports each of its own topics that can acknowledge on one disk while more brokers are up than it has replicas, unless `--replicas` accepts that.
For inputs and outputs the controller's log warns, as it does of their other settings.

**Cost.** A new job on any other Kafka of one or two brokers needs `--replicas`, as does one whose user may not read the lone broker's settings.

## Test
`FewReplicasIT`. Without the fix, `aJobThatIsCreatedWhileABrokerRestartsStillGetsThreeReplicas` finds two replicas.
The first reproduction, run again, shows three replicas and `min.insync.replicas=2` on all four topics.

## Attacked
A job was created on a cluster whose only voter was also its only broker, and two more brokers joined later. The job had one replica, as is meant for a lone broker, and `status` reported that within seconds of their joining.
