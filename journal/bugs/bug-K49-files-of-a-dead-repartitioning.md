# K49. A controller that died while it repartitioned a savepoint left files for ever

**Fixed.** Rank 3, broken promise.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading, and the simulator confirmed it: ten minutes after the next controller had started the job, the first one's run was still in the store.

## Cause
Each attempt named its files after an instance of its own, which was logged only if the attempt ended. A job's collector takes only the files of its own instance.

## Fix
The instance is logged before the first upload, and whoever creates the job takes it. Each attempt numbers its runs from a random point, since a deposed one may still be uploading.
That is one new event in the control log, which only such a start writes and which an older controller cannot read. If the job is never created at all, nobody collects.

## Test
`StoredStateTest.whatAControllerUploadedBeforeItDiedInARepartitioningIsCollected` was expected to fail, and passes.

## Attacked
With the fix taken out, its test failed. When two controllers in a row died after their first upload, both runs were collected and the count was right.
