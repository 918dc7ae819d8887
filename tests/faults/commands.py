"""The mutating part of a schedule's workload: random commands of the command line on one job name."""

import contextlib
import http.client
import json
import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

from tests.faults.export_scan import scan_export
from tests.faults.history import COMMAND_JOB, Event
from tests.faults.recorder import omit_large_keys
from tests.faults.testbed import Testbed
from tests.faults.workload import RECOVERY_TIMEOUT_SECONDS
from tests.harness.api import Response
from tests.harness.program import Argument, format_options
from tests.harness.recording_proxy import Request, run_recording_proxy

ACTION_INTERVAL_SECONDS = 0.1
# The crash points stay set after the last step, and these actions reach more of them.
FINAL_ACTION_COUNT = 12
PROXY_PROBABILITY = 0.75
REPLAY_PROBABILITY = 0.5
SCAN_INTERVAL_SECONDS = 0.2
OVERLAP_DELAY_SECONDS_MAX = 0.8
REPLAYED_REQUEST_COUNT = 3
# After this time the proxy closes the connection of the command, while the node continues the request.
DISCONNECT_SECONDS = (0.01, 0.3, 0.6, 0.9, *[None] * 8)
# The crash points that the command hits, not a node. The empty name lets two exports race.
COMMAND_PAUSE_POINTS = ("", "export.before_claim", "export.before_token", "export.after_claim")
# Over 1 KiB, so that the list becomes a blob. No input has these accounts.
EXCLUDED_ACCOUNTS = "\n".join(map(str, range(1000)))

# By the job's last observed state.
OPEN_JOB_ACTIONS = ("cancel", "cancel", "delete", "submit", "export", *["observe"] * 25)
ACTIONS = {
    None: ("submit", "submit", "change_input"),
    "cancelled": ("resume", "resume", "resume", "delete", "submit", "export", "change_input"),
    "failed": ("resume", "resume", "delete"),
    "complete": (*["export", "overlap_exports", "delete"] * 2, "submit", "change_input"),
}


class CommandClient:
    """Runs one action at a time, and observes the job after each. Only two exports ever overlap."""

    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._generator = random.Random(f"commands {testbed.setup.seed}")
        self._export_directory = testbed.directory / "disks" / "export"
        self._requests: list[Request] = []
        self._proxy_endpoint = ""
        self._proxy_executor = ThreadPoolExecutor()
        self._proxied_node = testbed.endpoints[0]
        self._state: str | None = None
        exclusions_path = testbed.directory / "excluded-accounts.txt"
        exclusions_path.write_text(EXCLUDED_ACCOUNTS)
        self._arguments: dict[str, list[Argument]] = {
            "submit": [
                testbed.changing_input.directory,
                *format_options(job=COMMAND_JOB, exclude_accounts=exclusions_path),
            ],
            "export": [COMMAND_JOB, self._export_directory, *format_options(format="csv", overwrite=True)],
        }
        self._actions: dict[str, Callable[[], object]] = {
            "observe": self._observe_job,
            "overlap_exports": self._overlap_exports,
            "change_input": self._change_input,
        }

    @contextlib.contextmanager
    def run_actions(self) -> Iterator[None]:
        """Remove every fault before the `with` statement ends: the job must then complete and be exported."""
        with (
            run_recording_proxy(self._forward_request, self._requests) as self._proxy_endpoint,
            repeat_in_thread(self._scan_export, SCAN_INTERVAL_SECONDS),
        ):
            with repeat_in_thread(self._run_random_action, ACTION_INTERVAL_SECONDS):
                yield
            for _ in range(FINAL_ACTION_COUNT):
                self._run_random_action()
            wait_until = self._testbed.workload.wait_until
            wait_until(self._try_complete_job, f"job {COMMAND_JOB} is complete and exported")

    def _observe_job(self) -> Event:
        node = self._generator.choice(self._testbed.endpoints)
        event = self._testbed.recorder.send_request("observation", node, COMMAND_JOB)
        if "reply" in event or event["error"]["code"] == "unknown_job":
            self._state = event.get("reply", {}).get("state")
        return event

    def _try_complete_job(self) -> bool:
        self._observe_job()
        if self._state in (None, "cancelled", "failed"):
            self._run_command("resume" if self._state else "submit")
        return self._state == "complete" and self._run_command("export") == 0

    def _run_random_action(self) -> None:
        self._proxied_node = self._generator.choice(self._testbed.endpoints)
        action = self._generator.choice(ACTIONS.get(self._state, OPEN_JOB_ACTIONS))
        self._actions.get(action, partial(self._run_command, action))()
        self._observe_job()
        if action != "observe" and self._generator.random() < REPLAY_PROBABILITY:
            self._replay_requests()
            self._observe_job()

    def _run_command(self, name: str, pause_point: str | None = None) -> int:
        """Return the exit code. With `pause_point`, the same command runs again before this one resumes."""
        testbed = self._testbed
        endpoints = self._generator.sample(testbed.endpoints, len(testbed.endpoints))
        if self._generator.random() < PROXY_PROBABILITY:
            endpoints.insert(0, self._proxy_endpoint)
        options = format_options(
            endpoint=",".join(endpoints), credentials=testbed.directory / "credentials", json=True
        )
        program = replace(testbed.program, extra_environment={"ROUNDTRIP_PAUSE_POINT": pause_point or ""})
        invoked = testbed.history.get_time()
        with program.start(name, *self._arguments.get(name, [COMMAND_JOB]), *options) as process:
            if pause_point is not None:
                time.sleep(self._generator.uniform(0, OVERLAP_DELAY_SECONDS_MAX))
                self._run_command(name)
            with repeat_in_thread(partial(process.send_signal, signal.SIGCONT), SCAN_INTERVAL_SECONDS):
                stdout, stderr = process.communicate(timeout=RECOVERY_TIMEOUT_SECONDS)
        testbed.history.record_event(
            "command",
            invoked,
            job=COMMAND_JOB,
            name=name,
            exit_code=process.returncode,
            stderr=stderr,
            **({"reply": omit_large_keys(json.loads(stdout))} if process.returncode == 0 else {}),
        )
        self._scan_export()
        return process.returncode

    def _overlap_exports(self) -> None:
        self._run_command("export", self._generator.choice(COMMAND_PAUSE_POINTS))

    def _change_input(self) -> None:
        changing_input = self._testbed.changing_input
        self._generator.choice((changing_input.rewrite_file, changing_input.add_file))()
        self._run_command("submit")

    def _forward_request(self, request: Request) -> Response:
        timeout_seconds = None if request.method == "GET" else self._generator.choice(DISCONNECT_SECONDS)
        return self._proxy_executor.submit(self._send_request, request).result(timeout_seconds)

    def _send_request(self, request: Request) -> Response:
        response, content = self._testbed.recorder.fetch_response(self._proxied_node, *request)
        return Response(response.status, response.headers, content)

    def _replay_requests(self) -> None:
        """A paused node executes the requests in its sockets after their clients have failed over."""
        recent_requests = self._requests[-2 * REPLAYED_REQUEST_COUNT :]
        self._generator.shuffle(recent_requests)
        history = self._testbed.history
        for request in recent_requests[:REPLAYED_REQUEST_COUNT]:
            invoked = history.get_time()
            try:
                status = self._send_request(request).status
            except (OSError, http.client.HTTPException):
                return
            history.record_event(
                "replay", invoked, method=request.method, target=request.target, status=status
            )
            if status == http.HTTPStatus.SERVICE_UNAVAILABLE:
                return

    def _scan_export(self) -> None:
        scan_export(self._export_directory, self._testbed.history)


@contextlib.contextmanager
def repeat_in_thread(action: Callable[[], None], interval_seconds: float) -> Iterator[None]:
    stop_event = threading.Event()

    def repeat_action() -> None:
        while not stop_event.wait(interval_seconds):
            action()

    thread = threading.Thread(target=repeat_action)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()
