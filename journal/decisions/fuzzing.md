# Fuzzing

Garbage must get a decoder's documented error: no other exception, no hang, no huge allocation. Each `*FuzzIT` replays the
inputs that once broke it, and then runs Jazzer for two seconds. Checksums are put right first, or no mutation would get
past them, and each input's allocation is weighed, since a large heap would hide most bad ones. To fuzz for longer:

    ./tidewater test FuzzIT -Dfuzz.seconds=180

The corpus grows in `MODULE/target/fuzz/`. A finding belongs in `MODULE/src/test/resources/fuzz/CLASS/` once it is fixed.
The tests start Jazzer themselves because its JUnit support either replays or fuzzes, and fuzzes one target in a JVM.

| target | decodes | clean inputs in about three minutes |
| --- | --- | ---: |
| `WireFormatFuzzIT` | messages, journal records, control records | 9.3 million |
| `CommitContentsFuzzIT` | groups, cells and output records; folding them into a run | 1.4 million |
| `RunFuzzIT` | roots, indexes, filters and blocks, through reads and merges | 3.6 million |
| `FramesFuzzIT` | the transport's greeting and frames, however they are cut up | 3.4 million |
| `FetchedRecordsFuzzIT` | Kafka's batches, in every compression | 27 million, after the fixes |
| `MeteringFuzzIT` | the job's keys and JSON, fast path against parser | 18 million |
| `RequestsFuzzIT` | HTTP bodies and key paths | 15 million |

## What it found
All of it was in `FetchedRecords`, which trusted a batch once its checksum held. A healthy broker validates what it
stores, so these take a broken one; each is now refused with an error that names the partition.

- **A hang.** A compressed batch of no bytes made a buffer of size 0, which doubled for ever.
- **Huge allocations.** The record count sized six arrays unchecked. Snappy's library allocates what a chunk claims, so 190
  bytes took 530 MB; `SnappySizes` looks first.
- **Wrong results.** Offsets out of order or beyond their batch, and lengths below -1, went on to the engine. Kafka's checksum
  does not even cover a batch's base offset.
- **Other exceptions**, from an unknown compression, an endless varint, a marker with no key and Snappy's chunk sizes.

Reading the code for these showed one that an ordinary producer can cause: a batch could unpack to any size. The limit is
now 64 MiB, past which the range is held with an error.

## Not covered
- What a node does with a well-formed message that lies. Nodes are trusted, and the ports have no authentication.
- Metering's state codecs, which read only what they wrote, from behind a checksum.
- Kafka's response envelopes, and HTTP and S3 themselves, which libraries parse.
