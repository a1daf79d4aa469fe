# CT12. An accepted upgrade stranded the keys that had a null

**Fixed.** Found in an outside test of 47b3386f1.

## How it showed
A release told its mapper to leave out nulls. Of 100,000 JSON keys, the ten with a null field counted from 1 again, and the job was healthy.

## Cause
A key's format named its fields, but not how they are written. The trial of stored cells would have seen the change, but it reads only 5,000 of them.

## Fix
`JsonKeyPrints` has Jackson write awkward values for each field of a key, and hashes the bytes together with what the field leaves out. A job's schema records these prints for internal
topics and maps, and a range notes them for an undeclared map. Code is refused if a field has another print than it had under any earlier code.

| option | verdict |
| --- | --- |
| Put the settings into `keyFormat()` | An unchanged job with such a setting would be refused by its own state, which has the plain format. |
| List the mapper's features | It misses annotations, modules and serializers, and refuses a setting that no key can show, such as escapes for a key of numbers. |
| Try every stored key | An upgrade would read all state, and still miss the keys in an internal topic. |
| Prints of behaviour, compared where both sides have them | Chosen. |

An older build skips the new field and checks what it did, so no feature level is needed.

## What it costs, and what it cannot see
A change is refused even if no stored key happens to have such a value. The first upgrade from 47b3386f1 has nothing to compare with, and still relies on the trial. So does an undeclared map
whose note would exceed 600 bytes, since the hash of such a note must stay as it was. A custom serializer is seen only as far as the values in `JsonKeyPrints` show it.

## Test
`KeySettingsTest`.
