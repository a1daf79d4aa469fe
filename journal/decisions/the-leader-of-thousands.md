# The leader of thousands of workers

## The problem
`simulate --fleet` let controllers compute in no time, so it could not show a leader that falls behind its fleet. It had no lost zone and no restart.

## The tool
Each controller's engine thread is now metered by the thread's processor time, and with `--charge` that time passes as simulated time. Workers, brokers and the store stay free.
