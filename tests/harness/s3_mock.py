"""A read-only S3 server on loopback, for the behavior that SeaweedFS cannot show."""

import contextlib
import hashlib
import http.server
import re
import threading
from collections.abc import Callable, Iterator
from typing import Literal
from urllib.parse import parse_qsl, quote_plus, unquote
from xml.sax.saxutils import escape, unescape

LIST_OPERATION = "LIST"
# In place of an HTTP status: the connection closes after the status line of a success.
CUT_RESPONSE = -1
NAME_PATTERN = re.compile("(<Key>|<Prefix>|<NextKeyMarker>)([^<]*)")


class S3Mock(http.server.ThreadingHTTPServer):
    """Every bucket has the same objects, all with one modification time."""

    request_queue_size = 128

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.objects: dict[str, bytes] = {}
        # The first listing page of these prefixes is truncated and has no key.
        self.empty_page_prefixes: set[str] = set()
        # The HTTP status of an error for every listing request that has a continuation token.
        self.later_page_status: int | None = None
        # The number of delete markers before the keys of a prefix. As in SeaweedFS, they shorten its first
        # page, which is then flagged as the last, and HEAD answers for that directory.
        self.delete_marker_counts: dict[str, int] = {}
        # Of "versioning" and "versions". The bucket is versioned if it has delete markers.
        self.denied_subresources: set[str] = set()
        self.start_after_support: Literal["honored", "ignored", "refused"] = "honored"
        # Of `encoding-type=url`. "unconfirmed" encodes without saying so, and "claimed" does the reverse.
        self.url_encoding_support: Literal["honored", "ignored", "refused", "unconfirmed", "claimed"] = (
            "honored"
        )
        # Appended to the ETags of listings.
        self.listed_etag_suffix = ""
        # Gets the operation (GET, HEAD or LIST_OPERATION) and the key or prefix before each request is
        # answered. It may block, change the objects, or return the HTTP status of an error.
        self.on_request: Callable[[str, str], int | None] = lambda operation, key: None
        # Gets the key and the first and last byte of a ranged read. It may return another version.
        self.replace_content: Callable[[str, int, int], bytes | None] = lambda key, first, last: None
        # Gets each GET request. It may return the status and body of the response.
        self.replace_response: Callable[[RequestHandler], tuple[int, bytes] | None] = lambda request: None
        self.error_code = "Injected"
        self.request_count = 0
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.server_port}",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def format_listing(self, query: dict[str, str]) -> bytes:
        prefix = query.get("prefix", "")
        elements = {}  # by key or common prefix
        start_key = query.get("start-after", "") if self.start_after_support == "honored" else ""
        for key, content in sorted(self.objects.items()):
            if not key.startswith(prefix) or key <= start_key:
                continue
            name, slash, _ = key.removeprefix(prefix).partition("/")
            elements[prefix + name + slash] = (
                format_common_prefix(prefix + name)
                if slash
                else f"<Contents>{self.format_object(key, content)}</Contents>"
            )
        is_empty_page = prefix in self.empty_page_prefixes and "continuation-token" not in query
        begin = int(query.get("continuation-token", 0))
        end = begin + (0 if is_empty_page else int(query.get("max-keys", 1000)))
        page = list(elements.values())[begin:end]
        if prefix in self.delete_marker_counts and not start_key:
            page, end = page[: max(0, end - self.delete_marker_counts[prefix])], len(elements)
        header = (
            f"<KeyCount>{len(page)}</KeyCount><IsTruncated>{str(end < len(elements)).lower()}</IsTruncated>"
        )
        if end < len(elements):
            header += f"<NextContinuationToken>{end}</NextContinuationToken>"
        return f"<ListBucketResult>{header}{''.join(page)}</ListBucketResult>".encode()

    def format_versions(self, query: dict[str, str]) -> bytes:
        """A prefix of `delete_marker_counts` has a first page of only those markers."""
        prefix, key_marker = query.get("prefix", ""), query.get("key-marker", "")
        if prefix in self.delete_marker_counts and not key_marker:
            marker = f"<DeleteMarker><Key>{escape(prefix)}!</Key><IsLatest>true</IsLatest></DeleteMarker>"
            old_version = f"<Version><Key>{escape(prefix)}!</Key><IsLatest>false</IsLatest></Version>"
            header = f"<IsTruncated>true</IsTruncated><NextKeyMarker>{escape(prefix)}!</NextKeyMarker>"
            return f"<ListVersionsResult>{header}{marker}{old_version}</ListVersionsResult>".encode()
        elements = {}  # by key or common prefix
        for key in sorted({*self.objects, *self.delete_marker_counts}):
            if not key.startswith(prefix) or key <= key_marker:
                continue
            name, slash, _ = key.removeprefix(prefix).partition("/")
            if slash and "delimiter" in query:
                elements[name + slash] = format_common_prefix(prefix + name)
            elif key in self.objects:
                fields = self.format_object(key, self.objects[key])
                elements[key] = f"<Version>{fields}<IsLatest>true</IsLatest></Version>"
        header = "<IsTruncated>false</IsTruncated>"
        return f"<ListVersionsResult>{header}{''.join(elements.values())}</ListVersionsResult>".encode()

    def encode_names(self, listing: bytes, query: dict[str, str]) -> bytes:
        """Without URL encoding, control characters become U+FFFD, as in SeaweedFS."""
        text, support = listing.decode(), self.url_encoding_support if "encoding-type" in query else "ignored"
        if support in ("honored", "unconfirmed"):
            text = NAME_PATTERN.sub(lambda match: match[1] + quote_plus(unescape(match[2]), safe="/"), text)
        if support in ("honored", "claimed"):
            text = text.replace("<IsTruncated>", "<EncodingType>url</EncodingType><IsTruncated>")
        return re.sub("[\x00-\x08\x0e-\x1f]", "\ufffd", text).encode()

    def format_object(self, key: str, content: bytes) -> str:
        return (
            f"<Key>{escape(key)}</Key><Size>{len(content)}</Size>"
            f'<ETag>"{compute_etag(content)}{self.listed_etag_suffix}"</ETag>'
            "<LastModified>2026-01-05T10:00:00.123Z</LastModified>"
        )


def format_common_prefix(directory: str) -> str:
    return f"<CommonPrefixes><Prefix>{escape(directory)}/</Prefix></CommonPrefixes>"


def compute_etag(content: bytes) -> str:
    return hashlib.md5(content, usedforsecurity=False).hexdigest()


class RequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: S3Mock

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def send_reply(self, status: int, body: bytes, headers: dict[str, str] | None = None) -> None:
        self.send_response_only(status)
        for name, value in {"Content-Length": str(len(body)), **(headers or {})}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def answer_versioning_request(self, subresource: str, query: dict[str, str]) -> None:
        if subresource in self.server.denied_subresources:
            return self.send_reply(403, b"<Error><Code>AccessDenied</Code></Error>")
        if subresource == "versions":
            return self.send_reply(200, self.server.encode_names(self.server.format_versions(query), query))
        status = "<Status>Enabled</Status>" if self.server.delete_marker_counts else ""
        return self.send_reply(200, f"<VersioningConfiguration>{status}</VersioningConfiguration>".encode())

    def answer_request(self) -> None:
        self.server.request_count += 1
        if self.command == "GET" and (response := self.server.replace_response(self)):
            return self.send_reply(*response)
        path, _, query_string = self.path.partition("?")
        for subresource, _ in parse_qsl(query_string, keep_blank_values=True):
            if subresource in ("versioning", "versions"):
                return self.answer_versioning_request(subresource, dict(parse_qsl(query_string)))
        key, query = unquote(path).removeprefix("/").partition("/")[2], dict(parse_qsl(query_string))
        operation = self.command if key else LIST_OPERATION
        page_status = self.server.later_page_status if "continuation-token" in query else None
        if error_status := self.server.on_request(operation, key or query.get("prefix", "")) or page_status:
            if error_status == CUT_RESPONSE:
                self.wfile.write(b"HTTP/1.1 200 OK\r\n")
                self.close_connection = True
                return None
            return self.send_reply(
                error_status, f"<Error><Code>{self.server.error_code}</Code></Error>".encode()
            )
        if "start-after" in query and self.server.start_after_support == "refused":
            return self.send_reply(501, b"<Error><Code>NotImplemented</Code></Error>")
        if "encoding-type" in query and self.server.url_encoding_support == "refused":
            return self.send_reply(400, b"<Error><Code>InvalidArgument</Code></Error>")
        if f"{key}/" in self.server.delete_marker_counts:
            return self.send_reply(200, b"", {"Last-Modified": "Mon, 05 Jan 2026 10:00:00 GMT", "ETag": '""'})
        if not key:
            return self.send_reply(200, self.server.encode_names(self.server.format_listing(query), query))
        content = self.server.objects.get(key)
        if content is None:
            return self.send_reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        headers = {"Last-Modified": "Mon, 05 Jan 2026 10:00:00 GMT", "ETag": f'"{compute_etag(content)}"'}
        if self.server.delete_marker_counts:
            headers["x-amz-version-id"] = "1"
        if "Range" not in self.headers:
            return self.send_reply(200, content, headers)
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        if other_content := self.server.replace_content(key, first, last):
            content, headers["ETag"] = other_content, f'"{compute_etag(other_content)}"'
        return self.send_reply(206, content[first : last + 1], headers)

    do_GET = do_HEAD = answer_request  # noqa: N815


@contextlib.contextmanager
def start_s3_mock() -> Iterator[S3Mock]:
    with S3Mock() as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
