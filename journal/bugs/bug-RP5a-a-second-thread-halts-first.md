# RP5a. A worker with a full heap could die with no message and no mark

**Fixed.** No answer was wrong. Such a death counted as a kill, so a record that exhausts the heap cost one or two more workers before it was blocked.

## How it showed
The script of [RP5](bug-RP5-containers-and-commands.md) failed once on a crowded machine. We then ran it on 4d68e1e61 with each death's exit code. On 24 cores with a load of 100 to 250, 2 of 19 deaths had the code 70, no message and no mark. The others had the JVM's own code, 3.
Two guesses did not show it: a worker that shared one core with three busy loops (0 of 15), and eight threads that all fill the heap (0 of 8).

## Cause
The JVM runs the launcher's hook and exits only for the first thread that finds the heap full. Any other thread just gets the error, and takes it to `Node.crash`. That needed heap both to make the file of the mark and to log, so it failed at both, and halted with 70. If the first thread had not had its turn by then, the hook never ran.

## Fix
`Node.crash` sets the mark in the mapped file of the last call, which allocates nothing. If it cannot log, it writes a line that was made in advance. Only the launcher's hook still makes the file `out-of-memory`.

We did not have it wait for the JVM to exit, since a worker that was started without the launcher would need a timeout. A reserve of heap would go to the thread that is filling it.

## Test
`OutOfMemoryMarkIT.aThreadThatEndsTheWorkerWhileTheHeapIsFullMarksTheCallAndSaysWhy` turns the JVM's own exit off, so that the race is always lost.
