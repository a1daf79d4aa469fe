# Local misses: a fast clock, and bursts

## The problem
In an outside test of 47b3386f1, a worker with 10 GB on two cores did about 7,000 events a second when nearly every reading opened a new quarter hour. Bursts of old readings overloaded one too, with no rescale.

    ./tidewater bench misses --jar plain-job.jar --generator com.kestrel.metering.History --keep-history DIR

That gives one worker one core, 50,000 meters with full history, and 2,600 bytes of cache for each. It prints the worker's processor time for an event, with the collector and the kernel.
