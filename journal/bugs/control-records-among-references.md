# Control records among references were transfers

**Found by** a model that tested input.

**How it showed.** With references such as `R00017` in column 1 and `--max-rejected-rows`, 7 of 12 consecutive trailers became edges.

**Cause.** The first trailer reset the count that the second stated, and references that start with a letter disabled the rule on unusual IDs.

**Fix.** The code of a control record marks a trailer just below another one, or with unusual IDs. That first try still missed a count that
continued the IDs, and a date that the sample made a known ID. So a code of several letters beside the row count needs evidence that it marks transfers, and one
letter beside an amount as an ID is a trailer.

**Failed try.** Without the count, `TLR,CASH,DE89...` was a trailer (`KeepsTransfersWhoseReferenceIsARecordCode`). A model that tested the fix found this.

**Test.** `TextEvidenceTest.FindsControlRecordsAmongReferences`.

## A second trailer with ordinary IDs

`TRL,385050,412007` below `TRL,150,6017` still became an edge among IDs of six digits, because `TLR` may also be the reference of a transfer. The whole file now
decides: if no row with that code resembles a transfer and follows one, the job fails, and the row is not skipped. The same holds among record codes and types.
The sample omits such a row too. It had shifted the row count, so the next trailer entered the sample and its numbers passed for hashes (`KeepsPairsOfTrailersOutOfTheSample`).

**Failed tries**, found by comparing generated files. Asking whether any row with the code is an inner row refused a last trailer that had been skippable, so that is asked of the row itself.
Among types, a file's only `TLR` transfer followed a trailer by chance, so usual IDs and an amount make a transfer there.

**Cost.** One more scan of such a file. Otherwise, a file's only transfer with such a code is refused if it directly follows a trailer.

**No fix is possible** if transfers of the file have the same code: one of them may follow a trailer, with the same bytes.

**Test.** `TextEvidenceTest.RefusesASecondTrailerUnlessTransfersHaveItsCode`.
