"""Builds variants of the program that each have one bug, to show that the fault tests detect it.

The edited copies of the sources are compiled into a scratch directory and linked ahead of the libraries of an
existing build, so neither the sources nor that build change.
"""

import json
import shlex
import subprocess
from dataclasses import dataclass
from pathlib import Path

from tests.harness.program import REPOSITORY_ROOT


@dataclass(frozen=True)
class PlantedBug:
    case: str
    violated_promise: str
    # (file below src, text that occurs once in it, replacement). Some disable a check of the program's own.
    edits: list[tuple[str, str, str]]


EVERY_TENTH_CALL = "static std::atomic<int> call_count; ++call_count % 10 == 1"
REPLICATION_POLICY = "cluster/coordinator/planning/replication_policy.cc"
PLACEMENT_COPY_COUNT = "set_copy_count(std::max<size_t>(copy_count, copy_count_min_))"

PLANTED_BUGS = {
    "commit_with_one_copy": PlantedBug(
        "block_second_copies-join",
        "P2",
        [
            (REPLICATION_POLICY, PLACEMENT_COPY_COUNT, "set_copy_count(1)"),
            (REPLICATION_POLICY, "set_copy_count_min(copy_count_min_)", "set_copy_count_min(1)"),
            (
                "cluster/coordinator/state/blob_catalog.cc",
                "replicas.size() >= copy_count",
                "!replicas.empty()",
            ),
        ],
    ),
    "commit_with_two_copies": PlantedBug(
        "count_copies_at_commit-join", "P2", [(REPLICATION_POLICY, PLACEMENT_COPY_COUNT, "set_copy_count(2)")]
    ),
    "commit_without_fencing": PlantedBug(
        "depose_committing_coordinator-join",
        "P2",
        [
            (
                "metadata/fenced_store.cc",
                "  validate_transaction(transaction);",
                # An unfenced write of kLostTermKey would stop the cluster before a client can see the bug.
                """if (transaction.operations.empty() || transaction.operations[0].key != kLostTermKey) {
                  Transaction unfenced;
                  unfenced.operations = transaction.operations;
                  while (store_.commit_transaction(unfenced, kReadTimeoutMin).outcome !=
                         TransactionOutcome::kCommitted) std::this_thread::sleep_for(kRetryDelay);
                  return true;
                }""",
            ),
            (
                "cluster/node/seed/transaction_writer.cc",
                "store_.confirm_epoch();",
                'store_.commit_transaction(Transaction().put_value("unfenced", ""));',
            ),
            (
                "cluster/node/seed/transaction_writer.cc",
                "while (!store_.is_deposed()) {",
                "while (!store_.is_deposed() || queued_count_ > 0) {",
            ),
            # The successor would delete the deposed coordinator's segments before they are committed.
            (
                "cluster/coordinator/replication/garbage_collector.cc",
                "if (commands.empty()) return;",
                "return;",
            ),
            # The deposed coordinator cannot complete the job, so the successor's manifest would restore it.
            (
                "cluster/coordinator/restore/manifest_importer.cc",
                "if (order == ManifestOrder::kNewer) {",
                "if (false) {",
            ),
            # The next coordinator would notice that the commits contradict the record.
            (
                "cluster/coordinator/state/job_record.cc",
                "record.checkpoint_checksum() != compute_checkpoint_checksum(job)",
                "false",
            ),
            *(
                ("cluster/coordinator/state/job_store.cc", condition, "false")
                for condition in (
                    "has_checksums && commit_count != expected_count",
                    "compute_totals_checksum(job.ledger) != record.totals_checksum()",
                    "record.state() == JOB_COMPLETE && !job.ledger.get_open_tasks().empty()",
                )
            ),
            # The two coordinators may split the tasks differently, and the next one would refuse the mixture.
            (
                "cluster/coordinator/state/task_ledger.cc",
                "if (closed.empty()) throw",
                "if (closed.empty()) return; if (false) throw",
            ),
            (
                "cluster/coordinator/state/task_ledger.cc",
                'throw Error(ErrorCode::kCorrupt, "task {} has a child',
                'if (false) throw Error(ErrorCode::kCorrupt, "task {} has a child',
            ),
        ],
    ),
    "dropped_batch": PlantedBug(
        "inject_no_fault-dfs",
        "P1",
        [
            (
                "exchange/list_exchange.cc",
                "list.key_count += key_count;",
                f"if ({EVERY_TENTH_CALL}) continue; list.key_count += key_count;",
            )
        ],
    ),
    "duplicated_batch": PlantedBug(
        "inject_no_fault-join",
        "P1",
        [
            (
                "results/segment_writer.cc",
                "starts.emplace_back(graph.get_vertices(kForward, 0));",
                f"""starts.emplace_back(graph.get_vertices(kForward, 0));
                if ({EVERY_TENTH_CALL}) {{
                  for (auto& set : graph.pairing_sets) {{
                    for (auto* column : {{&set.start_indexes, &set.meetings,
                                          &set.entries[0], &set.entries[1]}})
                      column->append(Array<uint32_t>(std::span<const uint32_t>(*column)));
                  }}
                }}""",
            )
        ],
    ),
    "lost_chunks_skipped": PlantedBug(
        "lose_unsynced_chunks-join",
        "P1",
        [
            (
                "cluster/coordinator/pipeline/task_graph.cc",
                "task.chunk_node.reset();",
                'if (stages_[stage_index].plan.program == "ingest.read") task.outcome->clear_channels();'
                "task.chunk_node.reset(); ++stages_[stage_index].move_version;",
            ),
            (
                "cluster/coordinator/pipeline/task_graph.cc",
                "command.set_expected_chunk_checksum(outcome->chunk_checksum());",
                ";",
            ),
            (
                "cluster/coordinator/pipeline/task_graph.cc",
                "if (state.outcome && state.outcome->",
                "if (false && state.outcome->",
            ),
        ],
    ),
    "wrong_scc_checkpoint": PlantedBug(
        "resume_scc_from_checkpoints-join",
        "P5",
        [
            (
                "scc/checkpoint.cc",
                "relation = reader.read_value<CoreRelation>();",
                "relation = CoreRelation::kMember;",
            )
        ],
    ),
    "stale_progress_read": PlantedBug(
        "depose_committing_coordinator-join",
        "P3",
        [
            (
                "cluster/coordinator/client_request_handler.cc",
                "environment.confirm_writes(\n        [on_reply",
                "std::invoke([on_reply",
            )
        ],
    ),
}


def build_planted_bug(bug: PlantedBug, build_directory: Path, output_directory: Path) -> Path:
    """Return the program with `bug`. `build_directory` must be up to date."""
    sources: dict[Path, str] = {}
    for name, text, replacement in bug.edits:
        path = REPOSITORY_ROOT / "src" / name
        source = sources.get(path) or path.read_text()
        assert source.count(text) == 1, (
            f"update the planted bug: {name} has {text!r} {source.count(text)} times"
        )
        sources[path] = source.replace(text, replacement)

    compile_commands = {
        Path(entry["file"]): entry["command"]
        for entry in json.loads((build_directory / "compile_commands.json").read_text())
    }
    objects = []
    for path, source in sources.items():
        edited_path = output_directory / path.name
        edited_path.write_text("#include <atomic>\n#include <thread>\n" + source)
        objects.append(f"{edited_path}.o")
        command = shlex.split(compile_commands[path])
        subprocess.run(
            [*command[: command.index("-o")], "-w", "-o", objects[-1], "-c", edited_path],
            cwd=build_directory,
            check=True,
        )

    program_path = output_directory / "roundtrip"
    commands = subprocess.check_output(
        ["ninja", "-t", "commands", "-s", "bin/roundtrip"], cwd=build_directory, text=True
    )
    command = [
        word for word in shlex.split(commands) if word not in (":", "&&") and "--dependency-file" not in word
    ]
    index = command.index("-o")
    # An original object may still be linked for an inline function. The edited one precedes it.
    objects.append("-Wl,--allow-multiple-definition")
    subprocess.run(
        [*command[:index], *objects, "-o", program_path, *command[index + 2 :]],
        cwd=build_directory,
        check=True,
    )
    return program_path
