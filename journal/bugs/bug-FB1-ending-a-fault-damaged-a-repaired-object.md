# FB1. The chaos test damaged a repaired object when it ended its flipped bits

**Fixed.** It was a bug of the test. The job stopped one partition, said why, and gave no wrong answer.

## How it showed
`ChaosIT`'s short storm on dcf8235e4 never caught up. A run was damaged in the store, no good copy was left, and 679 events had no result.

## Cause
The test flips bits in the store, and ends that fault by flipping them again. In between, a worker had uploaded the object anew. The second flips then damaged the good one: the file was born at that upload, and last changed in the moment when the fault ended. Six seconds later another fault flipped bits on the disk of a worker that held the run. So the test had destroyed more copies than a job can lose.

## Fix
A bit is flipped back only if its byte still has the damaged value.

## Test
`LiveFilesTest`
