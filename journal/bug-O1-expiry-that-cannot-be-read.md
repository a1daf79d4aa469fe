# O1. A very short producer expiry that the job may not read leaves its outputs unguarded

**Open.** Rank 3, wrong answer. If `producer.id.expiration.ms` is under 20 minutes and the job may not read it, a batch that a cut or a freeze holds back for minutes can be written twice. Leave that setting at a day or more, or give the job DescribeConfigs on the cluster.

## How it showed
A real broker forgot producers after a minute, and an ACL denied DescribeConfigs on the cluster. The job took a limit of five minutes on old stamps for a guard, and reported nothing. This is what is left of [B3](bug-B3-held-back-batch.md) on such a cluster.

## Cause
Only a broker's settings tell the expiry, and `OutputGuards` assumes at least 20 minutes if it is refused them.

## Fix
Nothing has been built. Requiring the right would stop every job that has only the rights of `deploy/kafka/acls.txt`. The direction is to require either the right or an option by which the operator states the expiry.

## Test
`ShortExpiryIT.aLimitThatIsOverTheExpiryIsNotTakenForAGuardIfTheExpiryMayNotBeRead` is expected to fail.
