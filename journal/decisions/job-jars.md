# A job in a jar

**Class loading.** A node has Jackson, Netty, Kafka's client and Amazon's. A job on the same class path would get our versions. Shading ours hides the
clash but not the services and resources, and a child-first loader lets a job use our copy by accident until we change it. So a job's loader has the
JDK as its parent and borrows only `dev.tidewater.api`. A missing library is then missing on the first run. The thread that calls the job has
that loader as its context, and the pools that it starts are given ours back.

**Codecs are the job's, not the node's,** for the same reason. Their libraries are optional dependencies, and travel in the job's jar.

**Avro believes sizes.** A record can claim a string or an array of any length, or nest without end. A worker exits when it runs out of memory, and its
successor would read the same record. Values are therefore walked once, without allocating, before Avro builds them.

**Getting the API.** Nothing is published. Asking users to `mvn install` our tree needs our sources and a JDK 25, and a `system` dependency has no
transitive ones, which the test kit needs. `tidewater new` writes a Maven repository of about 1 MB into the project instead.

**Foreign inputs.** `kcat` in each compression, open and aborted transactions, and compacted gaps at a range's first offset all gave right answers at the
first try. The one wrong guess was the test's: that a range stopped at an open transaction has no lag. It has, up to the high watermark, and should, or
the partition would count as idle and the records behind the transaction would come late.
Two bugs planted by hand in the reader each failed that test: admitting aborted batches, and not advancing over a gap.
