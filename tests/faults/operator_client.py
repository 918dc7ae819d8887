"""What an operator does during a schedule's faults: urgent jobs, named tokens, backups and a restore."""

import contextlib
import http.client
import json
import random
import threading
import time
from http import HTTPStatus
from pathlib import Path

from tests.faults.commands import repeat_in_thread
from tests.faults.seed_restore import record_restore
from tests.faults.testbed import SEED_COUNT, Testbed
from tests.harness.program import format_options

TOKEN_INTERVAL_SECONDS = 0.1
SUBMIT_DELAY_SECONDS_MAX = 1.5
KILL_DELAY_SECONDS_MAX = 1.5


class OperatorClient:
    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._generator = random.Random(f"operator {testbed.setup.seed}")
        self._token_generator = random.Random(f"tokens {testbed.setup.seed}")
        self._token_count = 0
        self._backup_paths: list[Path] = []

    def interrupt_job(self) -> None:
        """Submit a job that suspends all earlier ones, and try to take a backup."""
        testbed = self._testbed
        time.sleep(self._generator.uniform(0, SUBMIT_DELAY_SECONDS_MAX))
        testbed.submit_job(priority=len(testbed.clients.jobs))
        path = testbed.directory / f"{len(self._backup_paths)}.backup"
        if self._try_cluster_command("backup", path):
            self._backup_paths.append(path)

    def restore_backup(self) -> None:
        """Restore one of the backups, while a seed is killed. Call it with no fault in force."""
        if not self._backup_paths:
            return
        testbed, path = self._testbed, self._generator.choice(self._backup_paths)
        seed = self._generator.choice(testbed.machines[:SEED_COUNT])
        with record_restore(testbed, self._generator):
            killer = threading.Timer(self._generator.uniform(0, KILL_DELAY_SECONDS_MAX), seed.kill)
            killer.start()
            testbed.workload.wait_until(
                lambda: self._try_cluster_command("restore", path, "--overwrite"), f"{path} is restored"
            )
            killer.join()
            seed.start()

    def change_tokens(self) -> contextlib.AbstractContextManager[None]:
        """A violation raises AssertionError in the thread, which the history records."""
        return repeat_in_thread(self._add_and_revoke_token, TOKEN_INTERVAL_SECONDS)

    def _try_cluster_command(self, *arguments: str | Path) -> bool:
        testbed = self._testbed
        endpoints = ",".join(self._generator.sample(testbed.endpoints, len(testbed.endpoints)))
        options = format_options(endpoint=endpoints, credentials=testbed.directory / "credentials")
        return testbed.program.run("cluster", *arguments, *options, expected_exit_code=None).exit_code == 0

    def _send_request(
        self, method: str, target: str, token: str | None = None, endpoint: str | None = None
    ) -> tuple[int, bytes]:
        """A transport error has the status SERVICE_UNAVAILABLE."""
        endpoint = endpoint or self._token_generator.choice(self._testbed.endpoints)
        try:
            response, content = self._testbed.recorder.fetch_response(endpoint, method, target, None, token)
        except (OSError, http.client.HTTPException):
            return HTTPStatus.SERVICE_UNAVAILABLE, b""
        return response.status, content

    def _use_token(self, token: str, expected_status: HTTPStatus) -> None:
        for endpoint in self._token_generator.sample(self._testbed.endpoints, SEED_COUNT):
            status, content = self._send_request("GET", "/v1/jobs", token, endpoint)
            assert status in (expected_status, HTTPStatus.SERVICE_UNAVAILABLE), (
                f"{endpoint} answers {status} to token {self._token_count}, expected {expected_status}: "
                f"{content[:200]!r}"
            )

    def _add_and_revoke_token(self) -> None:
        self._token_count += 1
        target = f"/v1/tokens/user-{self._token_count}"
        status, content = self._send_request("POST", target)
        if status == HTTPStatus.SERVICE_UNAVAILABLE:
            return
        assert status == HTTPStatus.OK, f"POST {target}: {content!r}"
        token = json.loads(content)["token"]
        self._use_token(token, HTTPStatus.OK)
        # A repeated revocation finds no token if the first has taken effect.
        self._testbed.workload.wait_until(
            lambda: self._send_request("DELETE", target)[0] in (HTTPStatus.OK, HTTPStatus.NOT_FOUND),
            f"{target} is revoked",
        )
        self._use_token(token, HTTPStatus.UNAUTHORIZED)
        self._testbed.history.record_event("token_revoked", name=target)
