#include "api/bulk/part_executor.h"

#include "api/protocol/api_error.h"
#include "base/crash_point.h"
#include "net/rpc.h"
#include "results/block_stream.h"
#include "results/export.h"
#include "results/verification.h"

namespace roundtrip {
namespace {

constexpr RpcMethod<PartRequest, PartResult> kRunPart{{600, "api.run_part"}};
// The transport detects a dead or paused node much sooner; this covers a part that hangs on a live one.
constexpr std::chrono::minutes kPartTimeout{30};
constexpr size_t kPendingPartCountMax = 512;
constexpr unsigned kProbeThreadCount = 16;

void verify_components(BlobSource& blobs, const BlobRef& shard, PartResult& result) {
  const ComponentTableTotals totals = compute_component_totals(blobs, shard);
  result.set_row_count(result.row_count() + totals.account_count);
  result.set_component_count(result.component_count() + totals.component_count);
  result.set_component_digest(result.component_digest() + totals.digest);
}

void find_account_blocks(BlobSource& blobs, const PartRequest& request, int input_index, PartResult& result) {
  uint64_t offset = 0;
  visit_blocks(blobs, request.inputs(input_index).blob(), [&](ByteSpan block) {
    if (has_block_account(block, request.account())) {
      BlockLocation& location = *result.add_blocks();
      location.set_input_index(input_index);
      location.set_offset(offset);
      location.set_size(block.size());
    }
    offset += block.size();
    return true;
  });
}

void export_file(BlobSource& blobs, const PartRequest& request, PartResult& result) {
  std::vector<BlobRef> inputs;
  for (const RangeSegment& input : request.inputs()) inputs.push_back(input.blob());
  const ExportFormat format = request.is_csv() ? ExportFormat::kCsv : ExportFormat::kParquet;
  const std::unique_ptr<ExportStore> store = open_export_store(request.directory());
  hit_crash_point("export.before_part_open");
  const std::unique_ptr<ExportFile> file = store->stage_part(request.claim(), request.file_name());
  const BlockSubset subset{request.first_block(), std::max(request.block_stride(), 1U)};
  const ExportedFile exported =
      request.kind() == PART_EXPORT_CYCLES
          ? export_cycles(blobs, inputs, request.max_length(), format, *file, subset)
          : export_components(blobs, inputs, format, *file);
  result.set_row_count(exported.row_count);
  result.set_file_name(exported.staged.name);
  result.set_file_bytes(exported.staged.size);
  result.set_staging_id(exported.staged.staging_id);
}

PartResult execute_part(BlobSource& blobs, const PartRequest& request) {
  PartResult result;
  switch (request.kind()) {
    case PART_VERIFY_SEGMENTS:
      for (const RangeSegment& segment : request.inputs()) {
        check_totals(segment.blob().id(), compute_segment_totals(blobs, segment.blob()), segment.totals());
      }
      return result;
    case PART_VERIFY_COMPONENTS:
      for (const RangeSegment& shard : request.inputs()) verify_components(blobs, shard.blob(), result);
      return result;
    case PART_EXPORT_CYCLES:
    case PART_EXPORT_COMPONENTS:
      export_file(blobs, request, result);
      return result;
    case PART_FIND_ACCOUNT_BLOCKS:
      for (int index = 0; index < request.inputs_size(); ++index) {
        find_account_blocks(blobs, request, index, result);
      }
      return result;
    case PART_PROBE:
      if (!request.claim().empty())
        result.set_staging_id(open_export_store(request.directory())->stage_probe(request.claim()));
      return result;
    default:
      throw Error(ErrorCode::kInvalidInput, "unknown part kind {}", static_cast<int>(request.kind()));
  }
}

}  // namespace

LocalPartExecutor::LocalPartExecutor(BlobSource& blobs, unsigned thread_count, ReaderMemory* memory)
    : blobs_(blobs),
      memory_(memory),
      bulk_threads_(thread_count),
      query_threads_(thread_count),
      probe_threads_(kProbeThreadCount) {
  if (memory != nullptr) query_memory_.emplace(memory->get_work_memory());
}

void LocalPartExecutor::start_part(const std::string& /*node*/, const PartRequest& request,
                                   std::stop_token stop_token, PartCallback on_result) {
  if (pending_part_count_ >= kPendingPartCountMax) {
    on_result(Error(ErrorCode::kUnavailable, "{} parts are already queued", kPendingPartCountMax), {});
    return;
  }
  ++pending_part_count_;
  const bool is_query = request.kind() == PART_FIND_ACCOUNT_BLOCKS || request.kind() == PART_PROBE;
  BlockingPool& query_pool = request.claim().empty() ? query_threads_ : probe_threads_;
  BlockingPool& threads = is_query ? query_pool : bulk_threads_;
  threads.submit_job(
      [this, request, is_query, stop_token = std::move(stop_token), on_result = std::move(on_result)] {
        std::optional<Error> error;
        PartResult result;
        try {
          ReaderMemory::Share share;
          if (memory_ != nullptr && request.kind() != PART_PROBE)
            share = (is_query ? *query_memory_ : *memory_).acquire_share();
          if (stop_token.stop_requested()) throw Error(ErrorCode::kAborted, "the part was cancelled");
          result = execute_part(blobs_, request);
        } catch (const std::exception& exception) {
          error = to_api_error(exception);
        }
        --pending_part_count_;
        on_result(std::move(error), std::move(result));
      });
}

ClusterPartExecutor::ClusterPartExecutor(Transport& transport, BlobSource& blobs, unsigned thread_count,
                                         ReaderMemory& memory)
    : transport_(transport), local_(blobs, thread_count, &memory) {
  register_rpc(transport, kRunPart, [this](const PartRequest& request, const Responder& responder) {
    local_.start_part({}, request, {}, [responder](std::optional<Error> error, const PartResult& result) {
      error ? responder.send_error(*error) : responder.send_reply(encode_message(result));
    });
  });
}

void ClusterPartExecutor::start_part(const std::string& node, const PartRequest& request,
                                     std::stop_token stop_token, PartCallback on_result) {
  start_rpc(transport_, node, kRunPart, request, {kPartTimeout, std::move(stop_token)}, std::move(on_result));
}

}  // namespace roundtrip
