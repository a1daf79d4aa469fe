# Generated access to the wire's records

**Problem.** A review found the codec of messages and stored records in 23% of the simulator's samples. It read each component with `Method.invoke`.
A profile put the time in `Class.cast`, boxing and `checkCustomized`: the JVM makes a class for each accessor that is called often, and compiles each on its own.
A move uses messages that a worker has never sent, so that warm-up also falls into a move's first seconds.

**Method.** One sample of each case of `Message`, `JournalRecord` and `ControlEvent` (75 records, 4,011 bytes) was decoded and encoded in turn, with the options of `conf/node.options`.
The builds alternated twice on three cores of a busy machine. Each cell has both runs.

| | reflection | generated |
| --- | --- | --- |
| building the three formats, CPU ms | 1,320; 1,480 | 1,290; 1,260 |
| the first round, CPU ms | 920; 980 | 130; 130 |
| the next 5,000 rounds, CPU ms with the compilers | 9,820; 9,880 | 3,040; 2,930 |
| encoding after that, ns a byte | 184; 197 | 20; 20 |
| decoding after that, ns a byte | 29; 33 | 27; 19 |

A real node uses fewer types, so its accessors get warm sooner, and it gains less than this.

**Chosen.** `RecordAccess` generates two functions for each record, with the JDK's class-file API: one lists its components, and one calls its constructor. The rules of the format stay in `RecordShape`, written once.
Each type's shape is now built once, and not again for every record that holds it. The two changes were not timed apart. No byte changes, as the golden files show.

**Not built.**
- Generating the whole writer and reader would also save the boxes and one array for each record. The rules of the format would then be written in bytecode.
- An annotation processor would do the work at build time, but it adds a module to the build and cannot reach private records.
- Composed method handles are what reflection uses already, and have the same warm-up.

**Wrong guess.** We expected decoding to be the slow side, since it makes objects. Encoding was six times slower, because it calls one accessor for each field and decoding one constructor for each record.
Building the formats still takes over a second of processor time, which we have not profiled.
