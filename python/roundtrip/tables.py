"""Decodes an Arrow stream of the HTTP API, and checks that it is whole."""

import http.client
import json
from collections.abc import Iterator

import pyarrow
import pyarrow.ipc

from roundtrip.connection import NETWORK_ERRORS
from roundtrip.errors import ApiError, PartialResultError, UnavailableError

END_KEY = b"roundtrip.end"
# The response headers that become a schema's metadata, by their keys in it.
METADATA_HEADERS = {
    "job_id": "Roundtrip-Job-Id",
    "job": "Roundtrip-Job",
    "job_options": "Roundtrip-Job-Options",
    "partial": "Roundtrip-Partial",
    "finished_ranges": "Roundtrip-Finished-Ranges",
    "unknown_account_count": "Roundtrip-Unknown-Account-Count",
}
STREAM_ERRORS = (pyarrow.ArrowException, StopIteration, *NETWORK_ERRORS)


def read_metadata(response: http.client.HTTPResponse) -> dict[str, str]:
    return {
        key: ",".join(values)
        for key, header in METADATA_HEADERS.items()
        if (values := response.headers.get_all(header))
    }


def raise_stream_error(response: http.client.HTTPResponse) -> None:
    """Raise the error of the JSON line that ends a failed stream, if it is next in place of a message."""
    # An Arrow message starts with the byte 0xFF.
    if not response.peek(1).startswith(b"{"):
        return
    line = response.readline()
    try:
        error = json.loads(line)["error"]
        code, message = error["code"], error["message"]
    except (ValueError, KeyError, TypeError):
        raise UnavailableError(f"the stream broke off with {line[:200]!r}") from None
    raise UnavailableError(message) if code == "unavailable" else ApiError(code, message)


class ResultStream:
    def __init__(self, response: http.client.HTTPResponse, allow_partial: bool) -> None:
        self._response = response
        self._metadata = read_metadata(response)
        if self._metadata.get("partial") == "true" and not allow_partial:
            response.close()
            raise PartialResultError(
                "the job is not complete; pass allow_partial=True for its finished ranges"
            )

    def iterate_batches(self) -> Iterator[pyarrow.RecordBatch]:
        """The last batch is empty, and has the end's values in its schema's metadata."""
        row_count = 0
        with self._response:
            try:
                raise_stream_error(self._response)
                reader = pyarrow.ipc.open_stream(self._response)
                while True:
                    raise_stream_error(self._response)
                    batch, batch_metadata = reader.read_next_batch_with_custom_metadata()
                    if batch_metadata is not None and END_KEY in batch_metadata:
                        break
                    row_count += batch.num_rows
                    yield batch.replace_schema_metadata(self._metadata)
            except STREAM_ERRORS as error:
                raise UnavailableError(f"the stream broke off after {row_count} rows") from error
        end = json.loads(batch_metadata[END_KEY])
        if end["row_count"] != row_count:
            raise UnavailableError(f"the stream has {row_count} of its {end['row_count']} rows")
        values = {key: str(value) for key, value in end.items() if value is not None}
        yield batch.replace_schema_metadata(self._metadata | values)

    def read_table(self) -> pyarrow.Table:
        batches = list(self.iterate_batches())
        return pyarrow.Table.from_batches(batches, schema=batches[-1].schema)
