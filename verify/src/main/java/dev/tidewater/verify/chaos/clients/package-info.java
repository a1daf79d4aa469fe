/** The job's users: senders, consumers, readers and an autoscaler. They need only Kafka's address and the job's URLs. */
package dev.tidewater.verify.chaos.clients;
