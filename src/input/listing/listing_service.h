// Runs a node's listings in the background, and returns them in pages. No reply therefore grows with the
// input or waits for a hung mount, and the coordinator sees whether a listing makes progress. Thread-safe.
#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>

#include "base/blocking_pool.h"
#include "base/monotonic_condition.h"
#include "ingest/ingest.pb.h"

namespace roundtrip {

// The longest wait of one request.
inline constexpr std::chrono::duration<double> kListingPollInterval{0.5};
// A listing fails if one access to a local path takes this long. S3 requests have their own timeout.
inline constexpr double kListingIdleSecondsMax = 30;
// A message holds files or paths of about this size at most.
inline constexpr size_t kListingPageBytes = size_t{1} << 20;

class ListingService {
 public:
  explicit ListingService(std::filesystem::path base_directory);
  ~ListingService();

  // Starts the listing if `request` has a specification and a new ID. Returns its progress or, once it has
  // ended, the files from `first_file_index` on that fit a page. Throws what list_input does, and
  // kUnavailable if the listing hangs or has expired for lack of requests.
  InputListing fetch_page(const ListInputRequest& request);

 private:
  struct Listing;

  void start_listing(const ListInputRequest& request);
  void run_listing(const ListInputRequest& request, Listing& listing);

  const std::filesystem::path base_directory_;
  std::mutex mutex_;
  MonotonicCondition changed_;
  std::map<uint64_t, std::shared_ptr<Listing>> listings_;  // by ID, for as long as their threads run
  bool is_stopping_ = false;
  BlockingPool pool_;
};

}  // namespace roundtrip
