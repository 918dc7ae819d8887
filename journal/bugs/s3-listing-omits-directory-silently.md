# An S3 directory was omitted after a 200 without a listing, or if XML could not carry its name

**Found by** a model that tested the clients (bug 88, `clients2/s3_listing_without_result_omits_directory.py` and
`clients2/s3_directory_with_control_character_is_omitted.py`).

**Symptom.** The job was complete without that directory's cycles, and without a warning.

**Cause.** The SDK turns any well-formed body with status 200 into an empty listing, and the input's client required only a body.
Without `encoding-type=url`, SeaweedFS sends U+FFFD for a control character, and the SDK decodes the text `&#xA;` twice. The altered
prefix then listed as empty.

**Fix.** Inputs and exports list objects through `s3_requests.cc`.

- A listing of objects or versions must have `IsTruncated` or `Name`, and the bucket's versioning must be such a document. Otherwise
  the request is sent up to four times, and then fails as transient.
- A page with U+FFFD, LF or CR in a name is requested again with URL encoding. That response counts only if it confirms the encoding
  and has no such character itself.
- If the server does not encode, a directory of the input with such a name must list as not empty. Otherwise the job is refused.
- SeaweedFS 4.18 leaves its continuation token, which is a key, unencoded. An altered token would skip keys, so `start-after` replaces it.

**Rejected: always asking for URL encoding.** Hive directories often have `%3A` or `+`. A server that encodes without saying so, or says
so without encoding, would alter those names, and so omit directories that are read today. Now only pages that may be wrong change.

**Measured** on SeaweedFS 4.18 and MinIO, with and without versioning: 11 unusual names each, and 2,201 files whose pages end with a
control character. All 48 jobs had the expected count. Nothing ran against Amazon S3. SeaweedFS ignores the encoding in listings of
versions, so there such a directory behind a whole page of delete markers is refused.

**Left.** An export to a prefix with such a name still exits with 2, because its listing of uploads is not encoded.

**Cost.** One more parse of each page, and a second request for a page with such a name.

**Tests.** `test_success_without_a_listing_omits_no_directory`, `test_directory_whose_name_xml_cannot_carry_is_read`,
`test_server_without_url_encoding_omits_no_directory` and `test_altered_continuation_token_skips_no_directory`.
