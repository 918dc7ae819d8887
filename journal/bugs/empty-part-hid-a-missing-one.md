# An empty part hid a missing one

**Found by** a model that tested input, as a regression of the rule that an empty marker is no part.

**How it showed.** `out.csv-00000-of-00003` and an empty `out.csv-00001-of-00003` completed without part 2.

**Cause.** The empty part had the extension `.csv-00001-of-00003`, which no other file has, so it counted as a marker. Only the first absent
number was then examined, and its file exists. For the same reason, such a part needed no confirmation among parts with headers.

**Fix.** A point before the part number starts no extension. The search for a missing number passes over files that exist.

**Test.** `EmptyPartHidesNoMissingOne` and `PointBeforeThePartNumberStartsNoExtension` in `delivery_check_test.cc`.
