# Control records among references were transfers

**Found by** a model that tested input.

**How it showed.** With references such as `R00017` in column 1 and `--max-rejected-rows`, 7 of 12 consecutive trailers became edges.

**Cause.** The first trailer reset the count that the second stated, and references that start with a letter disabled the rule on unusual IDs.

**Fix.** The code of a control record marks a trailer just below another one, or with unusual IDs. That first try still missed a count that
continued the IDs, and a date that the sample made a known ID. So a code of several letters beside the row count needs evidence that it marks transfers, and one
letter beside an amount as an ID is a trailer.

**Failed try.** Without the count, `TLR,CASH,DE89...` was a trailer (`KeepsTransfersWhoseReferenceIsARecordCode`). A model that tested the fix found this.

**Test.** `TextEvidenceTest.FindsControlRecordsAmongReferences`.
