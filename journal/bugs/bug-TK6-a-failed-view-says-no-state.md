# TK6. A read said that a key had no state if its view met a `BadRecordException`

**Fixed.** Rank 2, wrong answer.

## How it showed
Found by a tester of the job API, who had written none of the code. A view cut a string in the middle of an emoji, and the codec refused to encode its answer.
`tidewater get` said that the job had no state for the key, while a read by name showed its entries. PR27 says that a read which cannot know fails.

## Cause
Bytes that the key's codec refuses are no key, and so have no state. The `catch` for that case also covered the view.

## Fix
It covers only the decoding of the key. A `BadRecordException` from the view declines the read, as any other exception does. It costs nothing.

## Test
`JobErrorsTest.aViewWhoseAnswerACodecRefusesDoesNotSayThatTheKeyHasNoState` fails without the fix.

## Attacked
A new tester, on real processes, reran the first case, which held, and found nothing more by reading.
