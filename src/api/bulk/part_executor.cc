#include "api/bulk/part_executor.h"

#include "api/bulk/sha256.h"
#include "api/protocol/api_error.h"
#include "api/questions/query_parts.h"
#include "base/catch_error.h"
#include "base/crash_point.h"
#include "base/random_id.h"
#include "base/s3_uri.h"
#include "net/rpc.h"
#include "results/block_stream.h"
#include "results/export/export.h"
#include "results/verification.h"

namespace roundtrip {
namespace {

constexpr RpcMethod<PartRequest, PartResult> kRunPart{{600, "api.run_part"}};
constexpr RpcMethod<PartCall, PartCallState> kGetPartCallState{{602, "api.get_part_call_state"}};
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

class HashedFile : public ExportFile {
 public:
  explicit HashedFile(std::unique_ptr<ExportFile> file) : file_(std::move(file)) {}

  void append(std::string_view bytes) override {
    hash_.append(bytes);
    file_->append(bytes);
  }
  StagedFile finish() override { return file_->finish(); }
  std::string finish_hash() { return hash_.finish(); }

 private:
  std::unique_ptr<ExportFile> file_;
  Sha256 hash_;
};

using CallCheck = LocalPartExecutor::CallCheck;

// A request to a hung S3 server would keep the part's thread and memory long after its export has ended.
std::unique_ptr<ExportStore> open_part_store(const PartRequest& request, const CallCheck& check_call) {
  std::unique_ptr<ExportStore> store = open_export_store(request.directory());
  if (!request.has_call()) return store;
  // The part may have been queued behind hung ones.
  const std::optional<Error> error = catch_error([&] { check_call(request.call()); });
  if (error && error->get_code() == ErrorCode::kAborted) throw Error(*error);
  store->set_client_check([&] { check_call(request.call()); });
  return store;
}

void export_file(BlobSource& blobs, const PartRequest& request, const CallCheck& check_call,
                 PartResult& result) {
  std::vector<BlobRef> inputs;
  for (const RangeSegment& input : request.inputs()) inputs.push_back(input.blob());
  const ExportFormat format = request.is_csv() ? ExportFormat::kCsv : ExportFormat::kParquet;
  const std::unique_ptr<ExportStore> store = open_part_store(request, check_call);
  hit_crash_point("export.before_part_open");
  HashedFile file(store->stage_part(request.claim(), request.file_name()));
  const BlockSubset subset{request.first_block(), std::max(request.block_stride(), 1U)};
  std::optional<ClosedSince> closed_since;
  if (request.has_closed_since_whole()) {
    closed_since = ClosedSince{{request.closed_since_whole(), request.closed_since_fraction()}};
    if (request.has_format_period_seconds())
      closed_since->format_period_seconds = request.format_period_seconds();
  }
  ExportedFile exported;
  if (request.kind() == PART_EXPORT_CYCLES) {
    exported = export_cycles(blobs, inputs, request.max_length(), format, file, subset, closed_since);
  } else if (request.kind() == PART_EXPORT_TRANSFERS) {
    exported = export_transfers(blobs, inputs, request.has_currency(), format, file, subset, closed_since);
  } else {
    exported = export_components(blobs, inputs, format, file);
  }
  *result.mutable_skipped_totals() = exported.skipped_totals;
  result.set_row_count(exported.row_count);
  result.set_file_name(exported.staged.name);
  result.set_file_sha256(file.finish_hash());
  result.set_file_bytes(exported.staged.size);
  result.set_staging_id(exported.staged.staging_id);
}

PartResult execute_part(BlobSource& blobs, const PartRequest& request, const CallCheck& check_call) {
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
    case PART_EXPORT_TRANSFERS:
    case PART_EXPORT_COMPONENTS:
      export_file(blobs, request, check_call, result);
      return result;
    case PART_SELECT_CYCLES:
      return select_first_cycles(blobs, request);
    case PART_LIST_CYCLES:
      return list_matching_cycles(blobs, request);
    case PART_COUNT_ACCOUNTS:
      return count_account_cycles(blobs, request);
    case PART_PROBE:
      if (!request.claim().empty())
        result.set_staging_id(open_part_store(request, check_call)->stage_probe(request.claim()));
      return result;
    default:
      throw Error(ErrorCode::kInvalidInput, "unknown part kind {}", static_cast<int>(request.kind()));
  }
}

}  // namespace

LocalPartExecutor::LocalPartExecutor(BlobSource& blobs, unsigned thread_count, ReaderMemory* memory,
                                     CallCheck check_call)
    : blobs_(blobs),
      memory_(memory),
      check_call_(std::move(check_call)),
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
  const bool is_query = request.has_query() || request.kind() == PART_PROBE;
  BlockingPool& query_pool = request.claim().empty() ? query_threads_ : probe_threads_;
  BlockingPool& threads = is_query ? query_pool : bulk_threads_;
  // The error is built here, because a node without threads may be short of memory too.
  auto refuse_part = [this, on_result,
                      error = Error(ErrorCode::kUnavailable,
                                    "the operating system refused to start a thread; raise the hard limits "
                                    "on memory and processes")] {
    --pending_part_count_;
    catch_error([&] { on_result(error, {}); });
  };
  threads.submit_job(
      [this, request, is_query, stop_token = std::move(stop_token), on_result = std::move(on_result)] {
        std::optional<Error> error;
        PartResult result;
        try {
          ReaderMemory::Share share;
          if (memory_ != nullptr && request.kind() != PART_PROBE)
            share = (is_query ? *query_memory_ : *memory_).acquire_share();
          if (stop_token.stop_requested()) throw Error(ErrorCode::kAborted, "the part was cancelled");
          result = execute_part(blobs_, request, check_call_);
        } catch (const std::exception& exception) {
          error = to_api_error(exception);
        }
        --pending_part_count_;
        on_result(std::move(error), std::move(result));
      },
      std::move(refuse_part));
}

ClusterPartExecutor::ClusterPartExecutor(Transport& transport, BlobSource& blobs, unsigned thread_count,
                                         ReaderMemory& memory)
    : transport_(transport),
      local_(blobs, thread_count, &memory, [this](const PartCall& call) { check_call(call); }) {
  register_rpc(transport, kGetPartCallState, [this](const PartCall& call) {
    PartCallState state;
    const std::lock_guard lock(mutex_);
    state.set_is_pending(pending_call_ids_.contains(call.id()));
    return state;
  });
  register_rpc(transport, kRunPart, [this](const PartRequest& request, const Responder& responder) {
    local_.start_part({}, request, {}, [responder](std::optional<Error> error, const PartResult& result) {
      error ? responder.send_error(*error) : responder.send_reply(encode_message(result));
    });
  });
}

void ClusterPartExecutor::start_part(const std::string& node, const PartRequest& request,
                                     std::stop_token stop_token, PartCallback on_result) {
  const CallOptions options{kPartTimeout, std::move(stop_token)};
  if (!is_s3_uri(request.directory()))
    return start_rpc(transport_, node, kRunPart, request, options, std::move(on_result));
  const uint64_t call_id = generate_random_id();
  PartRequest identified_request = request;
  identified_request.mutable_call()->set_caller(transport_.get_address());
  identified_request.mutable_call()->set_id(call_id);
  {
    const std::lock_guard lock(mutex_);
    pending_call_ids_.insert(call_id);
  }
  start_rpc(transport_, node, kRunPart, identified_request, options,
            [this, call_id, on_result = std::move(on_result)](std::optional<Error> error, PartResult result) {
              {
                const std::lock_guard lock(mutex_);
                pending_call_ids_.erase(call_id);
              }
              on_result(std::move(error), std::move(result));
            });
}

void ClusterPartExecutor::check_call(const PartCall& call) {
  if (call_rpc(transport_, call.caller(), kGetPartCallState, call).is_pending()) return;
  throw Error(ErrorCode::kAborted, "{} no longer waits for the part", call.caller());
}

}  // namespace roundtrip
