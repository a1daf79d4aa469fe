# TK10. An upgrade of an Avro schema could change stored values

**Fixed.** Rank 2, lost data.

## How it showed
Found by a tester of codecs, who had written none of the code.
An upgrade that renamed a symbol of an enum with a default was accepted, and stored values became that default. One that made a `long` a `float` was accepted too, and 123456789 became 123456792.

## Cause
The comparison of fields left enums and plain types to Avro's own check, which allows these resolutions.

## Fix
`AvroResolutions` looks at how Avro resolves each older schema. One that is read with a loss no longer counts among the codec's older formats, so the upgrade is refused, and says why.
The codec still decodes it, as an input may need. The descriptions of fields are as they were, so this also holds against what earlier builds stored.

A job that has already made such a change must add `withLossyUpgrades()` when it takes this version of `tidewater-codecs`. So must one that drops a symbol which it never stored.

## Test
`AvroResolutionsTest`. Run again on real processes, both upgrades were refused, and the values stayed.

## Attacked
A new tester, on real processes, tried an upgrade of an enum, and 18 pairs of schemas on the codec alone. They held.
