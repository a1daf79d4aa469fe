# Reading JSON, Avro and imports exactly

Jobs that were tried from outside on `f82a90be` got wrong answers while healthy. An event at 00:30+01:00 fell on the day before, a Kafka Connect envelope was read as a record of nulls,
a list of distinct Avro tags became `[a, a, a]`, and an import stored 123456789 as 1.2345679E8. These choices were made by reading and by tests. None was timed.

| problem | chosen | left, and why |
| --- | --- | --- |
| Values need a region and an order, but keys must keep their bytes | `Codec.forKeys()`, which the declarations apply | An `encodeKey` method would have to be called in each place that writes a key |
| `java.time` by default | Jackson's module, under another name | Under its own name a mapper would ignore the author's, with its patterns |
| The region of a `ZonedDateTime` | a serializer of ours, for state only | `WRITE_DATES_WITH_ZONE_ID` overrides a field's pattern, and gives other programs text that is not ISO 8601 |
| Decimals with no type | a `BigDecimal` only where a `Double` loses digits | Always a `BigDecimal` breaks casts to `Double`. A bad record loses a sound event |
| Envelopes and spellings | a bad record if the missing field is found elsewhere in the input | "No known field" would reject events whose optional fields are all absent, and miss those with one field right. To read the other spelling would be a guess |
| An unknown envelope that shares a field with the type | a bad record if the nested object has an envelope's usual name, or is as like the type as the outer one | To refuse any nested namesake rejects every event whose optional `id` is absent beside a `device.id`. A longer list of envelopes misses those that a company made itself. An oddly named envelope with more of the type's fields outside than inside has the same bytes as a sound event, and still gives a null |
| A number for a `java.util.Date` | milliseconds, unless it would fall near 1970 or past 9999 | To refuse all numbers, as for an `Instant`, breaks Jackson's own default form, which is read right |
| 30 February | a strict copy of the field's format judges the text, and Jackson still reads it | Jackson's own switch would also judge stored values, and its strict `java.time` patterns need `uuuu` for `yyyy` |
| Avro's `Utf8` | convert after decoding, into lists and maps that take either class | Marking the reader's schema makes generic records unequal to the job's own. With plain collections, code that looks for a `Utf8` would get `[a, a, a]` in its turn |
| `Long` to `long` | a second description, compared only if both sides have it | `describeFields()` is part of a key's identity, of a hand-written codec's hash and of a long note's hash, so a change there refuses rebuilt jobs |

Two guesses were wrong. One was that a codec which gives each key its old bytes keeps all stored keys reachable. A job that copies an input's time into a key had been given UTC, and is now given the sender's offset, which is another key.
Writing keys in UTC would orphan those that a job made with `atZone`. No codec can tell these jobs apart, so such keys have a new key format, and the refusal names the setting that keeps every byte.
The other was that a job without the module had no times. It can have them with a serializer on the field, and the module changed their description from `any` to `text`. `DescribedFieldsTest` caught that.

Code of `f82a90be` did not describe nulls, so a direct upgrade from its `Long` to a `long` is still found only by the trial, or by a range that blocks with nothing lost. The same holds for undeclared state.
