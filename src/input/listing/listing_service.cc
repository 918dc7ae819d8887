#include "input/listing/listing_service.h"

#include <algorithm>

#include "base/catch_error.h"
#include "base/clock.h"
#include "base/protected_paths.h"
#include "base/s3_uri.h"
#include "input/listing/input_limits.h"
#include "input/listing/listing.h"

namespace roundtrip {
namespace {

constexpr unsigned kListingCountMax = 256;
// A listing without a request for this long is abandoned.
constexpr std::chrono::seconds kExpiryTimeout{30};

}  // namespace

struct ListingService::Listing {
  bool has_expired() const { return get_monotonic_seconds() > request_time + kExpiryTimeout.count(); }

  void throw_if_hung() const {
    if (has_ended || is_s3_uri(current_path) ||
        get_monotonic_seconds() < access_time + kListingIdleSecondsMax)
      return;
    throw Error(ErrorCode::kUnavailable, "{}: the file system has not answered for over {} s", current_path,
                kListingIdleSecondsMax);
  }

  std::vector<std::string> patterns;
  double request_time = get_monotonic_seconds();
  double access_time = request_time;
  std::string current_path;
  bool has_ended = false;
  bool is_delivered = false;
  std::optional<Error> error;
  InputListing result;
};

ListingService::ListingService(std::filesystem::path base_directory)
    : base_directory_(std::move(base_directory)), pool_(kListingCountMax) {}

ListingService::~ListingService() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
}

InputListing ListingService::fetch_page(const ListInputRequest& request) {
  std::unique_lock lock(mutex_);
  if (request.has_spec() && !listings_.contains(request.listing_id())) start_listing(request);
  const auto entry = listings_.find(request.listing_id());
  if (entry == listings_.end()) throw Error(ErrorCode::kUnavailable, "the listing of the input has expired");
  const std::shared_ptr<Listing> listing = entry->second;
  listing->request_time = get_monotonic_seconds();
  changed_.wait_for(lock, kListingPollInterval, [&] { return listing->has_ended && !request.omits_files(); });
  listing->throw_if_hung();

  InputListing page;
  if (!listing->has_ended) {
    page.set_is_incomplete(true);
    page.set_current_path(listing->current_path);
    page.set_idle_seconds(get_monotonic_seconds() - listing->access_time);
    return page;
  }
  const InputListing& result = listing->result;
  *page.mutable_digest() = result.digest();
  page.set_fatal_error(result.fatal_error());
  page.set_omitted_file_count(result.omitted_file_count());
  page.set_omitted_path_bytes(result.omitted_path_bytes());
  const size_t file_count = result.files_size();
  size_t index = request.first_file_index();
  for (size_t bytes = 0; !request.omits_files() && index < file_count && bytes < kListingPageBytes; ++index)
    bytes += (*page.add_files() = result.files(index)).ByteSizeLong();
  page.set_is_incomplete(index < file_count);
  listing->is_delivered = !page.is_incomplete();
  changed_.notify_all();
  if (listing->error) throw Error(*listing->error);
  return page;
}

void ListingService::start_listing(const ListInputRequest& request) {
  const auto listing = std::make_shared<Listing>();
  listing->patterns.assign(request.spec().paths().begin(), request.spec().paths().end());
  // Each retry would block one more thread.
  for (const auto& [id, other] : listings_) {
    if (other->patterns == listing->patterns) other->throw_if_hung();
  }
  if (listings_.size() >= kListingCountMax)
    throw Error(ErrorCode::kUnavailable, "cannot start a listing beside the {} that run", listings_.size());
  pool_.submit_job([this, request, listing = std::shared_ptr(listing)]() mutable {
    run_listing(request, *listing);
    const uint64_t file_count = listing->result.files_size();
    listing.reset();
    release_list_memory(file_count);
  });
  listings_.emplace(request.listing_id(), listing);
}

void ListingService::run_listing(const ListInputRequest& request, Listing& listing) {
  const auto record_access = [&](const std::string& path) {
    const std::lock_guard lock(mutex_);
    if (is_stopping_ || listing.has_expired())
      throw Error(ErrorCode::kUnavailable, "the listing of the input has expired");
    listing.current_path = path;
    listing.access_time = get_monotonic_seconds();
  };
  InputListing result;
  std::optional<Error> error = catch_error([&] {
    try {
      result = list_input(request, base_directory_, record_access);
    } catch (const ProtectedPathError& refusal) {
      result.set_fatal_error(refusal.what());
    } catch (const ListMemoryError& refusal) {
      // No single node knows the size of a node-local input.
      if (!request.spec().node_local()) result.set_fatal_error(refusal.what());
      result.set_omitted_file_count(refusal.file_count);
      result.set_omitted_path_bytes(refusal.path_bytes);
    } catch (const InputLimitError& refusal) {
      result.set_fatal_error(refusal.what());
    }
  });

  release_list_memory(result.files_size());
  std::unique_lock lock(mutex_);
  listing.result = std::move(result);
  listing.error = std::move(error);
  listing.has_ended = true;
  changed_.notify_all();
  while (!is_stopping_ && !listing.is_delivered && !listing.has_expired())
    changed_.wait_for(lock, std::chrono::seconds(1));
  listings_.erase(request.listing_id());
}

}  // namespace roundtrip
