# O1. A very short producer expiry that the job may not read leaves its outputs unguarded

**Fixed.** Rank 3, wrong answer.

## How it showed
Found by a reviewer who attacked the fix of [B3](bug-B3-held-back-batch.md).
A real broker forgot producers after a minute, and an ACL denied DescribeConfigs on the cluster. The job took a limit of five minutes on old stamps for a guard, and reported nothing. This is what is left of [B3](bug-B3-held-back-batch.md) on such a cluster.

## Cause
Only a broker's settings tell the expiry, and `OutputGuards` assumes at least 20 minutes if it is refused them.

## Fix
Nothing is assumed any more. The job reads the expiry, or takes it from `producer.id.expiration.ms` in its `--kafka-config`. What a broker says comes first. With neither, workers process nothing, and `status` names both ways out.

An existing job under ACLs needs the right or the setting before it is upgraded. `deploy/kafka/client.properties` has the setting, so `acls.txt` still needs nothing on the cluster. A stated expiry that is too long cannot be noticed.

## Test
`ShortExpiryIT.aLimitThatIsOverTheExpiryIsNotTakenForAGuardIfTheExpiryMayNotBeRead` first showed the bug, and `anExpiryThatTheOperatorStatesDoesForOneThatMayNotBeRead` covers the way out.
`DeploymentIT` runs the metering job with only the rights and the settings of `deploy/kafka`.

## Attacked
`ShortExpiryIT` passes on Kafka 3.9 too. The expiry in `deploy/kafka/client.properties` is that of `server.properties`, and the Kubernetes files hand that file to the nodes. An older entry of the changelog, which said that a job without the right is unguarded, was mended.
