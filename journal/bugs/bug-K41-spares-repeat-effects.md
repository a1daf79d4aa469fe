# K41. Spares ran a job's code on real records, with all its own effects

**Fixed.** Rank 2, wrong answer.

## How it showed
Reported by an outside tester of `6bfbb9f`, who collected the defects that the project had already admitted; who first noticed it is not recorded.
It was found by reading. A function that wrote a file or made a request without a `Service` did so again each minute on every spare, with old records and empty state.

## Cause
The warm-up on samples of the input was on unless a job opted out.

## Fix
A job from jars is built a second time, and run on samples, only if its provider's `allowsWarmUp()` says so. Otherwise its spares warm up the engine on the stand-in job.
The examples on the class path are still warmed up, and so are the jobs of the fault checks, which now ask for it.

It costs speed for a job that does not ask: the API's operators, and the engine's paths that the stand-in does not take, start cold. This was not measured. The job's own classes have started cold since V2.

## Test
`WarmUpTest.aJobThatHasNotAllowedItIsNeitherSampledNorRun` and `JobsTest.aJobFromJarsIsNotWarmedUpUnasked`. Before the fix, a test whose function wrote a file saw the warm-up write it.

## Attacked
With the two checks of `allowsWarmUp()` taken out, both tests fail.
