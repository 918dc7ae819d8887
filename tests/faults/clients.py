"""The concurrent part of a test's workload: threads that poll status, look up components and read results."""

import itertools
import random
import threading
from collections.abc import Callable, Sequence

from tests.faults.recorder import Recorder

STATUS_INTERVAL_SECONDS = 0.2
LOOKUP_INTERVAL_SECONDS = 0.05
READ_INTERVAL_SECONDS = 0.2
LOOKUP_CLIENT_COUNT = 3
READ_CLIENT_COUNT = 3
NEWEST_JOB_PROBABILITY = 0.75


class Clients:
    """Threads that query the jobs in `jobs`.

    One thread per endpoint polls status, so that a stale node is always asked. The others choose a random
    endpoint per request. `endpoints` and `jobs` may grow meanwhile. Accounts are drawn with Zipf's law.
    """

    def __init__(
        self,
        recorder: Recorder,
        endpoints: list[str],
        accounts: Sequence[str],
        seed: int,
        reads_streams: bool = True,
    ) -> None:
        self.jobs: list[str] = []
        self.reads_streams = reads_streams
        self._recorder, self._endpoints, self._accounts, self._seed = recorder, endpoints, accounts, seed
        self._cumulative_weights = list(
            itertools.accumulate(1 / (index + 1) for index in range(len(accounts)))
        )
        self._read_types = ["segments", "segments", "verify", "blob"]
        if reads_streams:
            self._read_types += ["cycles", "cycles", "cycles", "account_cycles", "ranks", "components"]
        self._stop_event = threading.Event()
        self._threads: list[threading.Thread] = []

    def start_threads(self) -> None:
        for endpoint in self._endpoints:
            self._start_thread(self._poll_status, STATUS_INTERVAL_SECONDS, [endpoint])
        for _ in range(LOOKUP_CLIENT_COUNT):
            self._start_thread(self.look_up_components, LOOKUP_INTERVAL_SECONDS, self._endpoints)
        for _ in range(READ_CLIENT_COUNT):
            self._start_thread(self._read_results, READ_INTERVAL_SECONDS, self._endpoints)

    def stop_threads(self) -> None:
        self._stop_event.set()
        while self._threads:
            self._threads.pop().join()
        self._stop_event.clear()

    def draw_accounts(self, generator: random.Random, count: int) -> list[str]:
        return generator.choices(self._accounts, cum_weights=self._cumulative_weights, k=count)

    def look_up_components(self, generator: random.Random, node: str, job: str) -> None:
        accounts = self.draw_accounts(generator, generator.choice((1, 1, 8)))
        self._recorder.send_request("lookup", node, job, account=accounts)

    def _start_thread(
        self, send: Callable[[random.Random, str, str], None], interval_seconds: float, endpoints: list[str]
    ) -> None:
        generator = random.Random(f"client {self._seed} {len(self._threads)}")

        def run_client() -> None:
            while not self._stop_event.wait(generator.uniform(0, 2 * interval_seconds)):
                if not self.jobs:
                    continue
                is_newest = generator.random() < NEWEST_JOB_PROBABILITY
                job = self.jobs[-1] if is_newest else generator.choice(self.jobs)
                try:
                    send(generator, generator.choice(endpoints), job)
                except (ValueError, KeyError, TypeError) as error:
                    self._recorder.history.record_event("failure", message=f"malformed reply: {error!r}")

        self._threads.append(threading.Thread(target=run_client, daemon=True))
        self._threads[-1].start()

    def _poll_status(self, _: random.Random, node: str, job: str) -> None:
        self._recorder.send_request("status", node, job)

    def _read_results(self, generator: random.Random, node: str, job: str) -> None:
        read_type = generator.choice(self._read_types)
        query: dict[str, str] = {}
        if read_type in ("cycles", "segments", "verify") and generator.random() < 0.25:
            query["reachable_only"] = "true"
        elif read_type == "account_cycles":
            read_type, query["account"] = "cycles", self.draw_accounts(generator, 1)[0]
        elif read_type == "blob":
            if not (segment_ids := self._recorder.segment_ids.get(job)):
                return
            query["id"] = generator.choice(segment_ids)
        self._recorder.send_request(read_type, node, job, **query)
