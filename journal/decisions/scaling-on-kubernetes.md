# Scaling on Kubernetes

## The problem
An outside test of 9d552cb60 found that the schedule and the autoscaler could not be used with our manifests. Nothing acted on `wanted_machines`. And a Deployment that shrinks chooses its own
victims, so it could delete a worker that had just been given the state of a released one, which then moves twice.

## The options
Only the last was built. The others were judged by reading, and have no numbers.

| option | for | against |
| --- | --- | --- |
| A HorizontalPodAutoscaler or KEDA on `job_wanted_machines` | no code of ours | needs Prometheus and an adapter, and does not choose which pods go |
| A StatefulSet, since a policy releases the highest ids | the order of deletion is exact | after a failover or a drain the free worker may have a low ordinal, and cannot be removed. A rollout has no surge, so the job runs short. |
| The leading controller calls Kubernetes | no further pod | gives rights in Kubernetes to the process that runs the job's code |
| Delete the released pods, then lower the replicas | exact | the ReplicaSet replaces them in between |
| **A scaler that sets deletion costs, then the replicas** | keeps the Deployment and its rollouts, and follows any way of releasing a worker | Kubernetes promises only a best effort |

A ReplicaSet looks at costs after readiness, a Deployment in a rollout shrinks each of its ReplicaSets, and the costs and the replicas reach Kubernetes' controller by separate watches.
So the scaler does not shrink while a pod with state is unready, during a rollout, or in a round in which it changed a cost. What is left is a race of one round, which costs one live move and no answer.

The scaler makes four kinds of request with the JDK's HTTP client. Kubernetes' Java client would have gone into every node's image.

## What was seen
`ChartIT` makes the drained worker's pod the one that has been ready for longest, which Kubernetes would delete last. It is the one that goes.
Nothing has been timed with hundreds of pods. The scaler sets costs one request after another, and only when a worker's role changes.

The plain manifests stay, since they were released. A test holds the chart's pod specs equal to theirs, so the two cannot drift.
