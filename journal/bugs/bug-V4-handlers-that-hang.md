# V4. 32 handlers that hung stopped all of a worker's services, reads and metrics

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested services, the warm-up, codecs and reads by name.
After 32 requests had blocked in native code, 100 sound events all committed their fallback, with no request made. Metrics and reads did not answer, and the job was called healthy.

## Cause
Handlers and HTTP requests shared the JVM's 32 carriers of virtual threads. A timeout began before its handler had one, and nothing counted handlers that outlived theirs.

## Fix
A timeout starts when its handler does, so a request that cannot start waits. The API answers on 32 platform threads, and uses virtual ones only beyond those.
A handler that goes on for `call-timeout` after its interrupt is a problem in `status`.

Nothing can end such a handler but a restart, which is left to the operator. A request that was already made when the last carrier was taken can still time out for want of one.

## Test
`HungHandlersTest` holds every carrier, and both its checks fail without the fix. So does `OpenRequestsTest.aHandlerThatNeverEndsIsAProblemOfTheJob`.
Run again on real processes, no sound event gave the fallback, metrics and reads answered, and the job was not called healthy.

## Attacked
With 45 handlers that block in native code, more than there are carriers, no sound event got the fallback. Metrics and reads answered, and `status` named the service.
