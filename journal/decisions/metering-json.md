# Metering's JSON: what is written by hand

A whole worker aims at 2.5 µs an event, and each event parses one JSON value and writes another. Was Jackson cheap enough?

JMH on Java 25, Jackson 2.23, two forks of four 0.5 s iterations, 1,024 different inputs. The machine was shared, so trust the ratios.

| work | way | ns (99.9% interval) | bytes allocated |
| --- | --- | --- | --- |
| parse a reading | Jackson streaming, with the job's checks | 338 ± 134 | 816 |
| | Jackson streaming, no checks at all | 218 ± 44 | 680 |
| | **byte-level match of the one common form** | 40 ± 3 | 32 |
| parse a bill | **Jackson** | 300 ± 136 | 810 |
| parse a profile of 96 | **Jackson** | 3,350 ± 1,650 | 1,670 |
| write a usage result | Jackson generator, names encoded beforehand | 330 ± 61 | 696 |
| | byte-level writer | 192 ± 51 | 460 |
| | **string concatenation** | 131 ± 51 | 344 |
| an ordinary reading, all of the job's part (key, value, head in and out, result) | the ways in bold | 384 ± 127 | |

- Readings get a fast path, `PlainReading`. It only ever accepts; anything unusual goes to Jackson, which alone decides what is
  rejected. A test mutates readings and checks that the two agree.
- Bills and profiles stay with Jackson, and no hand-written parser was tried for them: a bill is 1 event in 10,000, and a profile costs 35 ns a slot.
- Usage results have since got a byte-level writer again: see [cost-of-an-event.md](cost-of-an-event.md).
- The first version had a byte-level writer. That was a wrong guess: plain concatenation, added as a control, was faster
  in both runs (119 against 167 ns in the first), and the writer was deleted.

In the first run, with the default heap, some forks were 10 to 20 times slower than others. With a fixed, pre-touched heap of 256 MB, which
the times above used, none was. First touches of fresh memory in a VM are the likely cause; that was not confirmed.
