"""The named benchmark scenarios."""

from dataclasses import dataclass, replace
from typing import Literal

type FaultKind = Literal["kill-worker", "kill-coordinator", "pause-worker", "slow-worker"]


@dataclass(frozen=True)
class Fault:
    kind: FaultKind
    # The fault starts in the search, once this share of the expected cycles is committed.
    cycle_share: float


@dataclass(frozen=True)
class Scenario:
    workload: str
    nodes: int = 32
    threads: int = 1
    node_memory: str = "512MiB"
    max_length: int = 6
    # None leaves the choice to the program.
    strategy: str | None = None
    partitions: int | None = None
    # Confines the cluster and the peers to this many cores.
    cores: int | None = None
    # A run with faults reports its slowdown against one without.
    faults: tuple[Fault, ...] = ()
    # Names from bench.reads.MEASUREMENTS and bench.peers.PEERS.
    reads: tuple[str, ...] = ()
    peers: tuple[str, ...] = ()


NIGHTLY = Scenario("powerlaw-300m", partitions=8)
SMALL = Scenario("powerlaw-10m", nodes=8, partitions=8)
PEERS = replace(SMALL, cores=8, peers=("duckdb", "igraph", "networkx"))

SCENARIOS = {
    "quick": Scenario("generated-1m", nodes=4, partitions=2),
    "small": SMALL,
    "nightly": NIGHTLY,
    "nightly-dfs": replace(NIGHTLY, strategy="dfs"),
    "nightly-256mib": replace(NIGHTLY, node_memory="256MiB", partitions=None),
    "regional": Scenario("regional-330m"),
    "rings": Scenario("payments-300m-rings", node_memory="2GiB"),
    "one-day": Scenario("payments-300m-one-day", node_memory="2GiB"),
    "peers-rings": Scenario("payments-100m-rings", node_memory="2GiB", peers=("duckdb-rings",)),
    "two-nodes": Scenario("powerlaw-300m", nodes=2, threads=16, node_memory="32GiB"),
    "four-nodes": Scenario("powerlaw-300m", nodes=4, threads=8, node_memory="4GiB"),
    "explosive": replace(NIGHTLY, workload="explosive-300m"),
    "explosive-dfs": replace(NIGHTLY, workload="explosive-300m", strategy="dfs"),
    "layered": replace(SMALL, workload="layered", strategy="dfs"),
    "wiki-vote": replace(SMALL, workload="Wiki-Vote.txt"),
    "hub": replace(NIGHTLY, workload="hub-50m"),
    "chains": replace(NIGHTLY, workload="chains-20m"),
    "cell-16": Scenario("powerlaw-30m", partitions=16),
    "cell-256": Scenario("powerlaw-30m", nodes=512, partitions=256),
    "tiny": Scenario("generated-1k", nodes=8),
    "integer-csv": replace(NIGHTLY, workload="generated-30m"),
    "iban-csv": replace(NIGHTLY, workload="generated-30m-iban"),
    "integer-parquet": replace(NIGHTLY, workload="generated-30m-parquet"),
    **{
        f"bank-{id_format}": Scenario(f"bank-13m-{id_format}", nodes=8, cores=8, peers=("duckdb-ingest",))
        for id_format in ("integer", "iban", "uuid", "hex")
    },
    "peers-100k": replace(PEERS, workload="powerlaw-100k"),
    "peers-10m": PEERS,
    "reads": replace(NIGHTLY, reads=("account", "stream", "export", "lookup", "lookup-in-search")),
    "questions": replace(NIGHTLY, reads=("account",)),
    "urgent-job": replace(NIGHTLY, reads=("urgent-job",)),
    "lookups": replace(NIGHTLY, reads=("lookup", "lookup-in-failure")),
    "kill-worker": replace(NIGHTLY, faults=(Fault("kill-worker", 0.17),)),
    "pause-worker": replace(NIGHTLY, faults=(Fault("pause-worker", 0.17),)),
    "kill-coordinator": replace(NIGHTLY, faults=(Fault("kill-coordinator", 0.17),)),
    "kill-three": replace(NIGHTLY, faults=tuple(Fault("kill-worker", share) for share in (0.1, 0.2, 0.3))),
    "kill-four-at-once": replace(NIGHTLY, faults=(Fault("kill-worker", 0.17),) * 4),
    "slow-worker": replace(NIGHTLY, workload="hub-50m", faults=(Fault("slow-worker", 0),)),
}

# What the scenario name `targets` stands for: every scenario but the two for a quick check.
TARGET_SCENARIOS = [name for name in SCENARIOS if name not in ("quick", "small")]
