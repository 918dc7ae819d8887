"""The commands send their token only to a node, or to a server whose certificate names their endpoint."""

import contextlib
import http.server
import ssl
import subprocess
import threading

import pytest
import roundtrip


@pytest.fixture
def credentials(program, tmp_path):
    program.run("credentials", "create", tmp_path / "credentials")
    return tmp_path / "credentials"


def issue_certificate(credentials, common_name, alternative_name):
    """Return a file with a new key and its certificate from the cluster's authority."""
    key_path, path = credentials.parent / "key.pem", credentials.parent / "server.pem"
    command = ["openssl", "req", "-x509", "-nodes", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
    command += ["-CA", credentials / "ca.pem", "-CAkey", credentials / "ca-key.pem"]
    command += ["-subj", f"/CN={common_name}", "-addext", f"subjectAltName={alternative_name}"]
    command += ["-addext", "basicConstraints=CA:FALSE"]
    subprocess.run([*command, "-keyout", key_path, "-out", path], check=True, capture_output=True)
    path.write_text(path.read_text() + key_path.read_text())
    return path


@contextlib.contextmanager
def serve_empty_job_list(certificate_path, authorizations):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            authorizations.append(self.headers["Authorization"])
            body = b'{"jobs": []}'
            self.send_response_only(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server.server_port
        finally:
            server.shutdown()


@pytest.mark.parametrize(
    ("host", "common_name", "alternative_name", "is_accepted"),
    [
        ("127.0.0.1", "etcd", "DNS:etcd.invalid", False),
        ("localhost", "etcd", "IP:127.0.0.1", False),
        ("127.0.0.1", "proxy", "IP:127.0.0.1", True),
        ("localhost", "proxy", "DNS:localhost", True),
        ("127.0.0.1", "roundtrip node", "DNS:node.invalid", True),
    ],
)
def test_command_checks_the_certificate(
    program, credentials, host, common_name, alternative_name, is_accepted
):
    path, authorizations = issue_certificate(credentials, common_name, alternative_name), []
    with serve_empty_job_list(path, authorizations) as port:
        options = ["--endpoint", f"https://{host}:{port}", "--credentials", credentials]
        result = program.run("jobs", *options, expected_exit_code=0 if is_accepted else 1)
    assert any(authorizations) == is_accepted
    assert is_accepted or "does not name the host" in result.stderr


@pytest.mark.parametrize("client", ["command", "python"])
def test_client_skips_an_endpoint_with_a_wrong_certificate(program, credentials, client):
    refused_authorizations, accepted_authorizations = [], []
    with (
        serve_empty_job_list(
            issue_certificate(credentials, "etcd", "DNS:etcd.invalid"), refused_authorizations
        ) as refused_port,
        serve_empty_job_list(
            issue_certificate(credentials, "proxy", "IP:127.0.0.1"), accepted_authorizations
        ) as accepted_port,
    ):
        endpoints = [f"https://127.0.0.1:{port}" for port in (refused_port, accepted_port)]
        if client == "command":
            options = ["--endpoint", endpoints[0], "--endpoint", endpoints[1], "--credentials", credentials]
            program.run("jobs", *options)
        else:
            assert roundtrip.Client(endpoints, credentials_directory=credentials).list_jobs() == []
    assert not refused_authorizations
    assert any(accepted_authorizations)
