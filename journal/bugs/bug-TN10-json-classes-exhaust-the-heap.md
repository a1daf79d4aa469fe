# TN10. One JSON record of large objects ended a worker and its spare

**Fixed.** Found in an outside test of the codec fixes that followed d85756c7.

- **How it showed.** 1.5 million lines of a class with 12 maps exhausted heaps of 1 GiB, also in d85756c7.
- **Cause.** Every object was charged 96 bytes.
- **Fix.** `ObjectSizes` measures each built object and what its fields hold, once a record has been charged 64 KiB. A charge for each declared property would have rejected sound records whose fields stay null.
- **Test.** `MisplacedFieldsTest`.
- **Cost.** Reflection for large records, not measured. What a constructor allocates more than one level down is not seen.
