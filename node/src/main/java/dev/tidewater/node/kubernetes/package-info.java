/**
 * Makes a Deployment of workers as large as its job wants, and lets only pods that hold nothing go.
 *
 * <p>At 16:50 a schedule asks for 320 machines, and {@link dev.tidewater.node.kubernetes.PodScaler} raises the replicas. At 23:00 the
 * job releases 120 workers, whose state lands elsewhere. As each finishes, the scaler lowers its pod's deletion cost. In a later round,
 * when Kubernetes shows those costs, it lowers the replicas, and the ReplicaSet deletes the cheapest pods.
 *
 * <p>{@code ScalingStep} has the rule, and {@link dev.tidewater.node.kubernetes.WorkerDeployment} speaks to the API server. No answer
 * of the job depends on either: a worker whose pod is deleted by mistake hands its ranges over first.
 */
package dev.tidewater.node.kubernetes;
