# V2. A spare's warm-up shared objects with the real job

**Fixed.** Rank 1, wrong answer.

## How it showed
Found by an outside tester of `6bfbb9f`, who tested services, the warm-up, codecs and reads by name.
A job cached a service's answers in a field of its provider, and cached "unknown" when the service failed. In a warm-up every request fails, so after a rescale onto the spare
63 of 100 results were "unknown". Another job kept an `Output` in a field, and every range blocked once the spare was needed.

## Cause
The warm-up built its copy of the job on the provider that had built the real one, and from the same classes.

## Fix
The copy comes from a new provider, in a new class loader over the same jars, and the warm-up's threads have that loader as theirs. So static fields, those of the job's libraries
included, are its own too. That loader refuses `System.loadLibrary`, since the JVM gives a native library to one loader only.

It costs speed. The warm-up still compiles the engine, the API's operators and the JDK, but the classes in a job's jars start cold when the spare is given work. This was not measured.
The examples on the class path, the metering job among them, keep only constants in static fields. They get a new provider and share their classes, so they lose nothing.

What is global to the process is still shared: system properties, ports, files, and a native library that is loaded by a fixed path. A function's own effects are still repeated (K41).

## Test
`JobsTest.theCopyForAWarmUpSharesNeitherTheProviderNorItsStaticFields` has a provider that throws if it, or its class, builds a second job. It fails without the fix.
Run again on real processes, no result of the first job was "unknown", and the second gave all 200 results.

## Attacked
What the copy still shares (properties, ports, files, and a native library that it could load first) reached every job. Since K41 a job is copied only if its provider allows that. A provider that allows it must keep clear of them.
With the copy built from the job's own class loader, the test failed. Two copies in a row each had a loader of their own, and the calling thread got its loader back.
