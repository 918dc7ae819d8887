// The coordinator's listings and checks of shared input, on nodes that each have their own view of it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "cluster/coordinator/input/input_confirmation.h"
#include "cluster/coordinator/input/input_freezer.h"
#include "cluster/coordinator/input/input_locator.h"
#include "cluster/coordinator/input/input_version_check.h"
#include "cluster/coordinator/input/resubmission_check.h"
#include "input/input_spec.h"
#include "input/listing/freeze.h"
#include "input/listing/listing.h"
#include "unit/support/throws_error.h"

namespace roundtrip {
namespace {

constexpr int64_t kSubmittedUnixMs = 1'000'000;
constexpr uint64_t kSubmittedNs = kSubmittedUnixMs * 1'000'000;
constexpr NodeIndex kNodeCount = 10;

struct InputView {
  int file_count = 2;
  uint64_t change_token = 1;
  double ready_time = 0;  // until which its listing runs
  std::optional<ErrorCode> check_error_code;
  bool has_file_in_transit = false;
  std::string error_message;
  int mounted_file_count = 0;    // in a subdirectory
  int64_t last_modified_ns = 0;  // of the last file
  std::optional<ErrorCode> listing_error_code;
  bool is_hung = false;
  std::string subdirectory = "mount";
  bool is_empty = false;  // a listing without files, as opposed to the refusal for a `file_count` of 0
};

class InputChecksTest : public testing::Test, private CoordinatorEnvironment {
  // The constructor of `context` uses these.
  double now_ = 0;
  uint64_t id_count_ = 0;

 protected:
  InputChecksTest() {
    for (NodeIndex node = 0; node < kNodeCount; ++node) add_node(node);
    JobSpec spec;
    spec.set_name("job");
    spec.mutable_input()->add_paths("/input");
    job = &context.jobs.create_job(spec);
  }

  void add_node(NodeIndex node) {
    NodeInfo info;
    info.set_address(fmt::format("{}:1", node));
    context.membership.record_heartbeat(context.membership.find_or_add_node(info.address()), info);
    views[node].change_token += node;
  }

  // Delivers the replies until `poll` returns true.
  void poll_until(const std::function<bool()>& poll) {
    for (const double end_time = now_ + 100; !poll(); now_ += 0.25) {
      ASSERT_LT(now_, end_time);
      for (const std::function<void()>& deliver : std::exchange(deliveries_, {})) deliver();
    }
  }

  void replace_job(const std::function<void(InputSpec&)>& modify_spec) {
    JobSpec spec = job->get_spec();
    spec.set_name(spec.name() + "2");
    modify_spec(*spec.mutable_input());
    job = &context.jobs.create_job(spec);
  }

  // The files of a view with one mounted file.
  void add_manifest() {
    replace_job([](InputSpec& spec) {
      for (const char* name : {"0.csv", "1.csv", "2.csv"}) spec.add_manifest()->set_name(name);
    });
  }

  // Returns whether the freezer has finished within `seconds`.
  bool run_freezer(InputFreezer& freezer, double seconds) {
    bool is_frozen = false;
    const double end_time = now_ + seconds;
    poll_until([&] { return (is_frozen = freezer.advance_step()) || now_ > end_time; });
    return is_frozen;
  }

  void start_node(NodeIndex node) {
    context.membership.record_heartbeat(node, NodeInfo(context.membership[node].get_info()));
  }

  // Each node's last file is in a date directory after --until.
  void add_excluded_directory() {
    replace_job([](InputSpec& spec) { spec.set_until("2026-01-04"); });
    for (InputView& view : views) {
      view.mounted_file_count = 1;
      view.subdirectory = "date=2026-01-04";
    }
  }

  void freeze_job_input() {
    InputFreezer freezer(context, *job);
    poll_until([&] { return freezer.advance_step(); });
  }

  // Returns the reason with which the freezer stalls for longer than a conflict may last.
  std::string wait_for_lasting_stall() {
    InputFreezer freezer(context, *job);
    const double end_time = now_ + 90;
    poll_until([&] { return freezer.advance_step() || now_ > end_time; });
    EXPECT_FALSE(job->checkpoint.has_input());
    return job->stall ? job->stall->reason : "";
  }

  void expect_conflict(const std::string& text) {
    EXPECT_THAT([&] { freeze_job_input(); }, throws_error(ErrorCode::kInvalidInput, text));
  }

  // Returns the cause if the check is inconclusive, and otherwise nothing.
  std::string resubmit_job() {
    ResubmissionCheck check(context, *job);
    std::optional<ClientReply> reply;
    poll_until([&] { return check.poll_completion() || (reply = check.find_inconclusive_reply({})); });
    EXPECT_FALSE(reply && reply->is_input_check_pending());
    return reply ? reply->input_check_failure() : "";
  }

  void run_last_check() {
    InputVersionCheck check(context, *job);
    poll_until([&] { return check.advance_step(); });
  }

  InputListing make_listing(const InputView& view) const {
    InputListing listing;
    listing.set_is_incomplete(view.is_hung || now_ < view.ready_time);
    if (view.is_hung) listing.set_idle_seconds(now_);
    if (listing.is_incomplete()) return listing;
    const int file_count = view.is_empty ? 0 : view.file_count + view.mounted_file_count;
    for (int index = 0; index < file_count; ++index) {
      ListedFile& file = *listing.add_files();
      file.set_path(
          fmt::format("/input/{}{}.csv", index < view.file_count ? "" : view.subdirectory + '/', index));
      file.set_change_token(view.change_token);
      file.set_size(1 + index);
      if (index + 1 == file_count) file.set_modified_ns(view.last_modified_ns);
    }
    std::ranges::sort(*listing.mutable_files(), {}, &ListedFile::path);
    const uint64_t path_hash = view.file_count + 10'000 * view.mounted_file_count;
    listing.mutable_digest()->set_path_hash(path_hash);
    listing.mutable_digest()->set_version_hash(std::hash<std::string>()(
        fmt::format("{} {} {}", path_hash, view.change_token, view.last_modified_ns)));
    listing.mutable_digest()->set_attribute_hash(std::hash<std::string>()(
        fmt::format("{} {} {}", path_hash, view.subdirectory, view.last_modified_ns)));
    return listing;
  }

  std::array<InputView, 2 * size_t{kNodeCount}> views;  // the later ones need add_node
  std::map<std::string, std::string> stored_values;     // by key
  CoordinatorContext context{*this, {}, 2};
  Job* job = nullptr;
  std::set<uint64_t> listing_ids;
  int page_file_count = 100;
  // Runs before the node answers.
  std::function<void(NodeIndex, const ListInputRequest&)> on_listing_request;

 private:
  double get_time_seconds() const override { return now_; }
  int64_t get_unix_time_ms() const override { return kSubmittedUnixMs; }
  uint64_t generate_random_id() override { return ++id_count_; }
  LinkStatus get_link_status(const std::string&) override { return {}; }
  void queue_transaction(Transaction transaction, std::string_view) override {
    for (const Transaction::Operation& operation : transaction.operations)
      stored_values[operation.key] = operation.value;
  }
  void confirm_writes(std::function<void()>) override {}
  void read_prefix(std::string, std::function<void(std::span<const KeyValue>)>) override {}
  size_t get_queued_transaction_count() const override { return 0; }

  void select_page(const ListInputRequest& request, InputListing& listing) const {
    auto& files = *listing.mutable_files();
    files.DeleteSubrange(0, static_cast<int>(request.first_file_index()));
    const int file_count = request.omits_files() ? 0 : page_file_count;
    if (files.size() <= file_count) return;
    files.DeleteSubrange(file_count, files.size() - file_count);
    listing.set_is_incomplete(true);
  }

  void send_command(const std::string& node, const NodeCommand& command, double,
                    CommandCallback on_reply) override {
    if (command.list_input().is_digest_only()) digest_listing_ids_.insert(command.list_input().listing_id());
    const bool is_digest_only = digest_listing_ids_.contains(command.list_input().listing_id());
    if (on_listing_request && command.list_input().has_spec())
      on_listing_request(std::stoi(node), command.list_input());
    const InputView& view = views.at(std::stoi(node));
    CommandReply reply;
    *reply.mutable_listing() = make_listing(view);
    if (is_digest_only) reply.mutable_listing()->clear_files();
    select_page(command.list_input(), *reply.mutable_listing());
    reply.set_error_message(view.error_message);
    if (view.listing_error_code) reply.set_error_code(static_cast<uint32_t>(*view.listing_error_code));
    if (view.file_count == 0) reply.set_error_code(static_cast<uint32_t>(ErrorCode::kNotFound));
    if (command.has_list_input() && !is_digest_only) listing_ids.insert(command.list_input().listing_id());
    if (view.has_file_in_transit && !command.list_input().accepts_unfinished_delivery())
      reply.set_error_code(static_cast<uint32_t>(ErrorCode::kInvalidInput));
    if (command.has_check_input() && view.check_error_code)
      reply.set_error_code(static_cast<uint32_t>(*view.check_error_code));
    deliveries_.emplace_back([=] { on_reply(std::nullopt, reply); });
  }

  std::set<uint64_t> digest_listing_ids_;
  std::vector<std::function<void()>> deliveries_;
};

TEST_F(InputChecksTest, SlowListingOfAllFilesPrevailsOverFastPartialOnes) {
  add_manifest();
  for (NodeIndex node = 0; node < kNodeCount / 2; ++node)
    views[node] = {.ready_time = context.get_time_seconds() + 20, .mounted_file_count = 1};
  freeze_job_input();
  EXPECT_EQ(job->checkpoint.input().files_size(), 3);
}

TEST_F(InputChecksTest, SlowListingOfOneNodeIsAwaited) {
  views[3] = {.ready_time = context.get_time_seconds() + 20, .mounted_file_count = 1};
  expect_conflict("the first has /input/mount/2.csv");
}

TEST_F(InputChecksTest, DirectoryThatOneNodeLacksFailsTheJob) {
  views.fill({.mounted_file_count = 1});
  views[3].mounted_file_count = 0;
  expect_conflict("and 3:1 list different input files: the first has /input/mount/2.csv");
}

TEST_F(InputChecksTest, NodeWhoseFilesWereAllReplacedDoesNotConfirmOutdatedOnes) {
  views.fill({.mounted_file_count = 2});
  views[3].mounted_file_count = 1;
  InputFreezer freezer(context, *job);
  ASSERT_FALSE(run_freezer(freezer, 5));
  views[3].subdirectory = "later";
  EXPECT_FALSE(run_freezer(freezer, 50));
}

TEST_F(InputChecksTest, FirstNodesDoNotOverrideTheOthers) {
  for (NodeIndex node = kNodeCount; node < views.size(); ++node) add_node(node);
  for (NodeIndex node = 8; node < views.size(); ++node) views[node].file_count = 3;
  expect_conflict("the first has /input/2.csv");
}

TEST_F(InputChecksTest, MajorityThatIsDownIsAwaitedUntilTheDeadTimeout) {
  for (NodeIndex node = 4; node < kNodeCount; ++node) context.membership.mark_down(node, "test");
  InputFreezer freezer(context, *job);
  ASSERT_FALSE(run_freezer(freezer, 55));
  EXPECT_THAT(job->stall->reason, testing::HasSubstr("but not on nodes 4:1, 5:1"));
  EXPECT_TRUE(run_freezer(freezer, 10));
}

TEST_F(InputChecksTest, PauseOfOneNodeDoesNotEndADisagreement) {
  for (const int file_count : {1, 3}) {
    for (const bool is_hung : {false, true}) {
      SCOPED_TRACE(fmt::format("file_count {}, is_hung {}", file_count, is_hung));
      replace_job([](InputSpec&) {});
      views.fill({});
      views[3].file_count = file_count;
      InputFreezer freezer(context, *job);
      ASSERT_FALSE(run_freezer(freezer, 5));
      start_node(3);
      views[3].is_hung = is_hung;
      if (!is_hung) context.membership.mark_down(3, "test");
      ASSERT_FALSE(run_freezer(freezer, 40));
      EXPECT_THAT(job->stall->reason, testing::HasSubstr("but not on node 3:1"));
      views.fill({.file_count = file_count});
      start_node(3);
      ASSERT_TRUE(run_freezer(freezer, 10));
      EXPECT_EQ(job->checkpoint.input().files_size(), file_count);
    }
  }
}

TEST_F(InputChecksTest, StoppedNodeEndsADisagreementAfterTheDeadTimeout) {
  views[3].file_count = 3;
  InputFreezer freezer(context, *job);
  ASSERT_FALSE(run_freezer(freezer, 5));
  context.membership.mark_down(3, "test");
  ASSERT_TRUE(run_freezer(freezer, 65));
  EXPECT_EQ(job->checkpoint.input().files_size(), 2);
}

TEST_F(InputChecksTest, NodeThatSeesChangingFilesIsNotOutvoted) {
  for (const std::string_view cause :
       {kChangingFilesCause, std::string_view("in transit; or pass --skip-check file-in-transit")}) {
    views[3] = {.error_message = std::string(cause), .listing_error_code = ErrorCode::kUnavailable};
    EXPECT_THAT(wait_for_lasting_stall(), testing::HasSubstr(fmt::format("node 3:1 reports: {}", cause)));
  }
}

TEST_F(InputChecksTest, NodeThatSeesARemovalListsTheInputAgain) {
  int request_count = 0;
  on_listing_request = [&](NodeIndex node, const auto&) {
    if (node != 3) return;
    views[node] = {.file_count = 3};
    if (++request_count > 1) return;
    views[node].error_message = "/input/old.csv: the file was removed while the input was listed";
    views[node].listing_error_code = ErrorCode::kUnavailable;
  };
  expect_conflict("the first has /input/2.csv");
}

TEST_F(InputChecksTest, MountThatBreaksWhileAllNodesAwaitAFileIsLeftOut) {
  views.fill({.error_message = "in transit; or pass --skip-check file-in-transit",
              .listing_error_code = ErrorCode::kUnavailable});
  InputFreezer freezer(context, *job);
  ASSERT_FALSE(run_freezer(freezer, 5));
  views[3].error_message = "I/O error";
  ASSERT_FALSE(run_freezer(freezer, 5));
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    if (node != 3) views[node] = {};
  }
  EXPECT_TRUE(run_freezer(freezer, 10));
}

TEST_F(InputChecksTest, BrokenMountDoesNotPreventTheWaitForALaggingNode) {
  views[5] = {.error_message = "I/O error", .listing_error_code = ErrorCode::kUnavailable};
  on_listing_request = [&](NodeIndex node, const auto&) {
    views[node].file_count = static_cast<int>(context.get_time_seconds()) + (node == 3 ? 1 : 20);
  };
  freeze_job_input();
  EXPECT_EQ(job->checkpoint.input().files_size(), 20);
}

TEST_F(InputChecksTest, NodesWithoutTheMountDoNotFailAJobWhileTheOthersAreDown) {
  freeze_job_input();
  views[8].file_count = views[9].file_count = 0;
  const auto locate_input = [&] {
    InputLocator locator(context, *job);
    ASSERT_TRUE(locator.try_start_check({.error = Error(ErrorCode::kUnavailable, "missing"), .node = 8}));
    poll_until([&] { return locator.advance_check(); });
  };
  for (NodeIndex node = 0; node < 8; ++node) context.membership.mark_down(node, "test");
  locate_input();
  views[0].file_count = 0;
  start_node(0);
  EXPECT_THAT(locate_input, throws_error(ErrorCode::kInvalidInput, "was removed during the job"));
}

TEST_F(InputChecksTest, NodeOutsideTheSampleIsCompared) {
  views[9].file_count = 3;
  expect_conflict("the first has /input/2.csv");
  replace_job([](InputSpec&) {});
  for (InputView& view : views) view.ready_time = context.get_time_seconds() + 12;
  views[9] = {.ready_time = context.get_time_seconds() + 20, .last_modified_ns = 1};
  expect_conflict("the first has /input/1.csv");
  replace_job([](InputSpec&) {});
  views[9] = {.has_file_in_transit = true, .error_message = "in transit"};
  expect_conflict("node 9:1 reports: in transit");
  replace_job([](InputSpec&) {});
  views[9] = {.error_message = std::string(kChangingFilesCause),
              .listing_error_code = ErrorCode::kUnavailable};
  EXPECT_THAT(wait_for_lasting_stall(), testing::HasSubstr("node 9:1 reports"));
}

TEST_F(InputChecksTest, MuchSlowerNodeOutsideTheSampleIsSkipped) {
  views[9].ready_time = 60;
  InputFreezer freezer(context, *job);
  EXPECT_TRUE(run_freezer(freezer, 4));
}

TEST_F(InputChecksTest, NodeOutsideTheSampleIsComparedForAResubmission) {
  freeze_job_input();
  views[9].file_count = 3;
  EXPECT_THAT(resubmit_job(), testing::HasSubstr("the first has /input/2.csv"));
}

TEST_F(InputChecksTest, NodeThatStopsAfterItsDifferentDigestIsAwaited) {
  views[9].file_count = 3;
  on_listing_request = [&](NodeIndex node, const ListInputRequest& request) {
    if (node == 9 && !request.is_digest_only()) views[9].is_hung = true;
  };
  EXPECT_THAT(wait_for_lasting_stall(), testing::HasSubstr("but not on node 9:1"));
}

TEST_F(InputChecksTest, FailedNodeOutsideTheSampleCausesNoFurtherListing) {
  std::set<NodeIndex> listing_nodes;
  on_listing_request = [&](NodeIndex node, const ListInputRequest& request) {
    if (!request.is_digest_only()) listing_nodes.insert(node);
  };
  for (const InputView& view : {InputView{.file_count = 0}, InputView{.is_hung = true},
                                InputView{.listing_error_code = ErrorCode::kUnavailable}}) {
    replace_job([](InputSpec&) {});
    views[9] = view;
    InputFreezer freezer(context, *job);
    EXPECT_TRUE(run_freezer(freezer, view.is_hung ? 3 : 0.5));
    EXPECT_EQ(listing_nodes.size(), 8);
  }
}

TEST_F(InputChecksTest, NextCoordinatorRemembersADisagreement) {
  views[3].file_count = 3;
  InputFreezer freezer(context, *job);
  ASSERT_FALSE(run_freezer(freezer, 5));
  JobRecord stored_record;
  ASSERT_TRUE(stored_record.ParseFromString(stored_values.at(get_record_key(job->get_id()))));
  job->record = stored_record;
  context.membership.mark_down(3, "test");
  InputFreezer next_freezer(context, *job);
  ASSERT_FALSE(run_freezer(next_freezer, 40));
  EXPECT_THAT(job->stall->reason, testing::HasSubstr("but not on node 3:1"));
  ASSERT_TRUE(run_freezer(next_freezer, 25));
  EXPECT_THAT(job->record.required_listing_nodes(), testing::IsEmpty());
}

// Node 0 has the files of the manifest, and node 1 is the only other one.
class NodeLocalManifestTest : public InputChecksTest {
 protected:
  void submit_job(bool has_sizes) {
    replace_job([&](InputSpec& spec) {
      spec.set_node_local(true);
      spec.clear_manifest();
      parse_manifest(has_sizes ? "1 0.csv\n2 1.csv" : "1 0.csv\n1.csv", spec);
    });
    for (NodeIndex node = 2; node < kNodeCount; ++node) context.membership.decommission_node(node);
  }
};

TEST_F(NodeLocalManifestTest, EntryWithoutASizeAwaitsAFailedNodeUntilTheDeadTimeout) {
  views[1].listing_error_code = ErrorCode::kUnavailable;
  for (const bool is_down : {false, true}) {
    start_node(1);
    if (is_down) context.membership.mark_down(1, "test");
    submit_job(/*has_sizes=*/true);
    InputFreezer sized_freezer(context, *job);
    EXPECT_TRUE(run_freezer(sized_freezer, 1));
    submit_job(/*has_sizes=*/false);
    InputFreezer freezer(context, *job);
    ASSERT_FALSE(run_freezer(freezer, 55));
    EXPECT_THAT(job->stall->reason, testing::HasSubstr("waiting for input: node 1:1"));
    EXPECT_TRUE(run_freezer(freezer, 10));
  }
  submit_job(/*has_sizes=*/false);
  InputFreezer freezer(context, *job);
  EXPECT_TRUE(run_freezer(freezer, 1));
}

TEST_F(NodeLocalManifestTest, EntryWithoutASizeAwaitsANodeWhoseFilesAreChanging) {
  views[1] = {.error_message = std::string(kChangingFilesCause),
              .listing_error_code = ErrorCode::kUnavailable};
  submit_job(/*has_sizes=*/false);
  EXPECT_THAT(wait_for_lasting_stall(), testing::HasSubstr("node 1:1 cannot list its files"));
}

TEST_F(NodeLocalManifestTest, WaitForChangingFilesDoesNotCountTowardTheDeadTimeout) {
  views[1] = {.error_message = std::string(kChangingFilesCause),
              .listing_error_code = ErrorCode::kUnavailable};
  submit_job(/*has_sizes=*/false);
  InputFreezer freezer(context, *job);
  ASSERT_FALSE(run_freezer(freezer, 70));
  start_node(1);
  context.membership.mark_down(1, "test");
  ASSERT_FALSE(run_freezer(freezer, 50));
  EXPECT_TRUE(run_freezer(freezer, 20));
}

TEST_F(NodeLocalManifestTest, ListingWhileAnEntryIsMissingRestartsTheDeadTimeout) {
  submit_job(/*has_sizes=*/false);
  context.membership.mark_down(1, "test");
  InputFreezer freezer(context, *job);
  ASSERT_FALSE(run_freezer(freezer, 5));
  views[0].file_count = views[1].file_count = 1;
  ASSERT_FALSE(run_freezer(freezer, 5));
  start_node(1);
  ASSERT_FALSE(run_freezer(freezer, 70));
  start_node(1);
  context.membership.mark_down(1, "test");
  views[0].file_count = 2;
  ASSERT_FALSE(run_freezer(freezer, 50));
  EXPECT_TRUE(run_freezer(freezer, 20));
}

TEST_F(NodeLocalManifestTest, NodeThatReturnsDuringALongRoundIsAskedAfterTheDeadTimeout) {
  submit_job(/*has_sizes=*/false);
  context.membership.mark_down(1, "test");
  InputFreezer freezer(context, *job);
  ASSERT_FALSE(run_freezer(freezer, 5));
  views[0].ready_time = 70;
  ASSERT_FALSE(run_freezer(freezer, 10));
  views[1] = {.error_message = std::string(kChangingFilesCause),
              .listing_error_code = ErrorCode::kUnavailable};
  start_node(1);
  ASSERT_FALSE(run_freezer(freezer, 70));
  EXPECT_THAT(job->stall->reason, testing::HasSubstr("node 1:1 cannot list its files"));
}

TEST_F(NodeLocalManifestTest, NodeThatCrashesInEachListingIsAwaitedUntilTheDeadTimeout) {
  submit_job(/*has_sizes=*/false);
  views[1].is_hung = true;
  on_listing_request = [&](NodeIndex node, const auto&) {
    if (node == 0) views[0].ready_time = context.get_time_seconds() + 5;
  };
  InputFreezer freezer(context, *job);
  poll_until([&] {
    context.membership.mark_down(1, "test");
    if (std::fmod(context.get_time_seconds(), 4) != 2) start_node(1);
    return freezer.advance_step();
  });
  EXPECT_GT(context.get_time_seconds(), 60);
}

TEST_F(NodeLocalManifestTest, NodeThatFailsInFourLongRoundsIsAskedAgain) {
  submit_job(/*has_sizes=*/false);
  views[1].is_empty = true;
  std::array<std::set<uint64_t>, 2> ids_by_node;
  on_listing_request = [&](NodeIndex node, const ListInputRequest& request) {
    if (!ids_by_node.at(node).insert(request.listing_id()).second) return;
    if (node == 0) views[0].ready_time = context.get_time_seconds() + 70;
    views[1].listing_error_code =
        ids_by_node[1].size() <= 4 ? std::optional(ErrorCode::kUnavailable) : std::nullopt;
  };
  InputFreezer freezer(context, *job);
  while (!run_freezer(freezer, 50)) ASSERT_LT(context.get_time_seconds(), 1000);
  EXPECT_EQ(ids_by_node[1].size(), 5);
}

TEST_F(NodeLocalManifestTest, ResubmissionWithoutSizesAwaitsANodeThatHeldNoFile) {
  for (const bool has_sizes : {true, false}) {
    start_node(1);
    views[1] = {.is_empty = true};
    submit_job(has_sizes);
    freeze_job_input();
    ASSERT_EQ(resubmit_job(), "");
    views[1].listing_error_code = ErrorCode::kUnavailable;
    EXPECT_EQ(resubmit_job().empty(), has_sizes);
    context.membership.mark_down(1, "test");
    EXPECT_EQ(resubmit_job().empty(), has_sizes);
    const double end_time = context.get_time_seconds() + 60;
    poll_until([&] { return context.get_time_seconds() > end_time; });
    EXPECT_EQ(resubmit_job(), "");
  }
}

TEST_F(NodeLocalManifestTest, NodeWithADiskFaultIsAwaitedUntilTheDeadTimeout) {
  views[1] = {.is_empty = true};
  submit_job(/*has_sizes=*/false);
  const auto report_disk_fault = [&] {
    context.membership.record_heartbeat(1, NodeInfo(context.membership[1].get_info()), "Input/output error");
  };
  on_listing_request = [&](NodeIndex, const auto&) { report_disk_fault(); };
  report_disk_fault();
  InputFreezer freezer(context, *job);
  ASSERT_FALSE(run_freezer(freezer, 50));
  EXPECT_TRUE(run_freezer(freezer, 20));
}

TEST_F(NodeLocalManifestTest, ResubmissionWithoutSizesAwaitsANodeWithADiskFault) {
  views[1] = {.is_empty = true};
  submit_job(/*has_sizes=*/false);
  freeze_job_input();
  const NodeInfo info = context.membership[1].get_info();
  context.membership.record_heartbeat(1, info, "Input/output error");
  EXPECT_NE(resubmit_job(), "");
  const double end_time = context.get_time_seconds() + 60;
  poll_until([&] {
    context.membership.record_heartbeat(1, info, "Input/output error");
    return context.get_time_seconds() > end_time;
  });
  EXPECT_EQ(resubmit_job(), "");
}

// The next three are expected failures; see docs/known-issues.md.
TEST_F(NodeLocalManifestTest, KnownIssueResubmissionAwaitsANodeThatTheJobHasSkipped) {
  views[1].listing_error_code = ErrorCode::kUnavailable;
  submit_job(/*has_sizes=*/false);
  freeze_job_input();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(resubmit_job(), ""), "node 1:1 cannot list its files");
}

TEST_F(InputChecksTest, KnownIssueHungMountPreventsTheWaitForALaggingNode) {
  views[5].is_hung = true;
  on_listing_request = [&](NodeIndex node, const auto&) {
    views[node].file_count = static_cast<int>(context.get_time_seconds()) + (node == 3 ? 1 : 20);
  };
  InputFreezer freezer(context, *job);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_freezer(freezer, 90)), "run_freezer");
}

TEST_F(InputChecksTest, KnownIssueSlowNodeStallsAJobOnAGrowingDirectory) {
  on_listing_request = [&](NodeIndex node, const ListInputRequest& request) {
    views[node] = {};
    if (node != 3 || !request.requires_snapshot()) return;
    views[node].error_message = kChangingFilesCause;
    views[node].listing_error_code = ErrorCode::kUnavailable;
  };
  InputFreezer freezer(context, *job);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_freezer(freezer, 90)), "run_freezer");
}

TEST_F(InputChecksTest, OneRefusalPrevailsOverAllListings) {
  views[3] = {.has_file_in_transit = true, .error_message = "in transit"};
  expect_conflict("but not on node 3:1; node 3:1 reports: in transit");
}

TEST_F(InputChecksTest, NodesThatDifferWithinADirectoryFailTheJob) {
  views[3].file_count = 3;
  expect_conflict("the first has /input/2.csv");
  views.fill({.file_count = 3});
  views[3].file_count = 2;
  expect_conflict("and 3:1 list different input files");
}

TEST_F(InputChecksTest, NodesWithAnotherVersionOfAFileFailTheJob) {
  views[3].last_modified_ns = 1;
  expect_conflict("the first has /input/1.csv");
  page_file_count = 1;
  expect_conflict("the first has /input/1.csv");
  views[3].last_modified_ns = 0;
  freeze_job_input();
  EXPECT_EQ(job->checkpoint.input().files_size(), 2);
  EXPECT_EQ(job->checkpoint.input().listing_digests_size(), 8);
}

TEST_F(InputChecksTest, DirectoryOfAMinorityStallsAJobWithAManifest) {
  add_manifest();
  for (NodeIndex node = 0; node < 4; ++node) views[node].mounted_file_count = 1;
  EXPECT_THAT(wait_for_lasting_stall(),
              testing::HasSubstr("listed on nodes 0:1, 1:1, 2:1, 3:1, but not on nodes 4:1, 5:1"));
  page_file_count = 1;
  EXPECT_THAT(wait_for_lasting_stall(),
              testing::HasSubstr("only 2 of 3 input files exist, and not /input/mount/2.csv"));
  views[4].mounted_file_count = 1;
  freeze_job_input();
  EXPECT_EQ(job->checkpoint.input().files_size(), 3);
}

TEST_F(InputChecksTest, InputOfASingleNodeNeedsASecondListing) {
  for (NodeIndex node = 1; node < kNodeCount; ++node) views[node].file_count = 0;
  expect_conflict("listed on node 0:1, but not on nodes 1:1");
  context.membership.mark_down(9, "test");
  EXPECT_THAT(wait_for_lasting_stall(), testing::HasSubstr("listed on node 0:1"));
  views[8].file_count = 2;
  freeze_job_input();
}

TEST_F(InputChecksTest, FaultsOfAMajorityStallTheJob) {
  for (NodeIndex node = 0; node < 6; ++node)
    views[node] = {.error_message = "I/O error", .listing_error_code = ErrorCode::kUnavailable};
  EXPECT_THAT(wait_for_lasting_stall(), testing::HasSubstr("node 0:1 reports: I/O error"));
  views[0] = {};
  freeze_job_input();
}

TEST_F(InputChecksTest, TransientDisagreementOnlyDelaysTheJob) {
  InputFreezer freezer(context, *job);
  views[3].file_count = 3;
  // The input changes between the periods, each of which is within the timeout.
  for (int period = 0; period < 3; ++period) {
    ++views[3].change_token;
    const double end_time = context.get_time_seconds() + 55;
    poll_until([&] { return freezer.advance_step() || context.get_time_seconds() > end_time; });
    ASSERT_TRUE(job->stall);
  }
  views[3].file_count = 2;
  poll_until([&] { return freezer.advance_step(); });
  EXPECT_EQ(job->checkpoint.input().files_size(), 2);
}

TEST_F(InputChecksTest, HungListingsCountAsFaults) {
  for (NodeIndex node = 0; node < 3; ++node)
    views[node] = {.error_message = "I/O error", .listing_error_code = ErrorCode::kUnavailable};
  for (NodeIndex node = 3; node < 6; ++node) views[node].is_hung = true;
  EXPECT_THAT(wait_for_lasting_stall(), testing::HasSubstr("not on nodes 0:1, 1:1, 2:1, 3:1, 4:1, 5:1;"));
  views[3].is_hung = false;
  views[4].is_hung = false;
  freeze_job_input();
}

TEST_F(InputChecksTest, ExcludedDirectoryMayDifferOnlyIfItsKeyIsTheTimeColumn) {
  add_excluded_directory();
  for (const NodeIndex node : {0, 3}) {
    views[node].last_modified_ns = 1;
    expect_conflict("the first has /input/date=2026-01-04/2.csv");
    views[node].last_modified_ns = 0;
  }
  views[0].mounted_file_count = 2;
  expect_conflict("the first has /input/date=2026-01-04/3.csv");
  replace_job([](InputSpec& spec) { spec.set_time_column("date"); });
  freeze_job_input();
}

TEST_F(InputChecksTest, FileThatKeepsChangingInAnExcludedDirectoryDoesNotStallTheJob) {
  add_excluded_directory();
  int64_t modified_ns = 0;
  on_listing_request = [&](NodeIndex node, const auto&) { views[node].last_modified_ns = ++modified_ns; };
  freeze_job_input();
  EXPECT_EQ(job->checkpoint.input().files_size(), 3);
}

TEST_F(InputChecksTest, GrowingDirectoryIsFrozenWithAllFilesOfTheFirstListings) {
  int file_count = 2;
  page_file_count = 5;
  on_listing_request = [&](NodeIndex node, const ListInputRequest& request) {
    views[node].file_count = request.is_digest_only() ? file_count : ++file_count;
  };
  freeze_job_input();
  EXPECT_EQ(job->checkpoint.input().files_size(), 2 + kNodeCount);
  EXPECT_THAT([&] { resubmit_job(); }, throws_error(ErrorCode::kInvalidInput, "was added"));
}

TEST_F(InputChecksTest, NodeThatLagsBehindAGrowingDirectoryOnlyDelaysTheJob) {
  on_listing_request = [&](NodeIndex node, const auto&) {
    views[node].file_count = static_cast<int>(context.get_time_seconds()) + (node == 3 ? 1 : 20);
  };
  freeze_job_input();
  EXPECT_EQ(job->checkpoint.input().files_size(), 20);
}

TEST_F(InputChecksTest, NodesThatSawAChangeListTheInputAgain) {
  std::array<int, kNodeCount> request_counts{};
  on_listing_request = [&](NodeIndex node, const auto&) {
    // In no round do more than two nodes succeed at once.
    const bool has_change = (++request_counts[node] + node) % 5 != 0;
    views[node].error_message = kChangingFilesCause;
    views[node].listing_error_code = has_change ? std::optional(ErrorCode::kUnavailable) : std::nullopt;
  };
  freeze_job_input();
}

TEST_F(InputChecksTest, ListingIsNotConfirmedIfOtherNodesMayHaveHadFurtherFiles) {
  for (const ErrorCode code : {ErrorCode::kInvalidInput, ErrorCode::kUnavailable}) {
    replace_job([](InputSpec&) {});
    std::set<NodeIndex> asked_nodes;
    on_listing_request = [&](NodeIndex node, const auto&) {
      views[node] = {.file_count = 4};
      if (!asked_nodes.insert(node).second) return;
      views[node].file_count = node == 0 ? 2 : 3;
      if (node >= 2) views[node].listing_error_code = code;
    };
    freeze_job_input();
    EXPECT_EQ(job->checkpoint.input().files_size(), 4);
  }
}

TEST_F(InputChecksTest, NodeWithoutAFirstListingDoesNotConfirmAnOutdatedOne) {
  views.fill({.file_count = 0});
  views[0] = {};
  views[3] = {.mounted_file_count = 1};
  for (const bool is_hung : {false, true}) {
    replace_job([](InputSpec&) {});
    on_listing_request = [&](NodeIndex node, const ListInputRequest& request) {
      if (node != 1) return;
      views[node] = {.error_message = std::string(kChangingFilesCause), .mounted_file_count = 2};
      if (!request.requires_snapshot()) return;
      views[node].is_hung = is_hung;
      if (!is_hung) views[node].listing_error_code = ErrorCode::kUnavailable;
    };
    expect_conflict("nodes 3:1 and 0:1 list different input files");
  }
}

TEST_F(InputChecksTest, OutdatedListingIsNotKeptWhileANodeHasNoFirstListing) {
  const double start_time = context.get_time_seconds();
  on_listing_request = [&](NodeIndex node, const auto&) {
    const double seconds = context.get_time_seconds() - start_time;
    if (seconds >= 20) {
      views[node] = {.file_count = 4};
    } else {
      views[node] = {.file_count = node == 0 ? 2 : 3, .is_hung = node == 1};
    }
  };
  freeze_job_input();
  EXPECT_EQ(job->checkpoint.input().files_size(), 4);
}

TEST_F(InputChecksTest, ListingIsNotConfirmedAfterOneOfItsFilesHasChanged) {
  views[3].file_count = 3;
  on_listing_request = [&](NodeIndex, const ListInputRequest& request) {
    if (!request.requires_snapshot()) views.fill({.file_count = 2, .mounted_file_count = 2});
  };
  freeze_job_input();
  EXPECT_EQ(job->checkpoint.input().files_size(), 4);
}

TEST_F(InputChecksTest, ProgressOfALaggingNodeRestartsTheTimeout) {
  views.fill({.file_count = 5});
  on_listing_request = [&](NodeIndex, const auto&) {
    views[3].file_count = 1 + static_cast<int>(context.get_time_seconds()) / 20;
  };
  freeze_job_input();
  EXPECT_EQ(job->checkpoint.input().files_size(), 5);
}

TEST_F(InputChecksTest, JobThatStatesItsFilesWaitsForALaggingNode) {
  replace_job([](InputSpec& spec) { spec.set_expect_files(2); });
  views[3].file_count = 1;
  EXPECT_THAT(wait_for_lasting_stall(), testing::HasSubstr("the first has /input/1.csv"));
  views[3].file_count = 2;
  freeze_job_input();
}

TEST_F(InputChecksTest, FileThatTheListingNodeLacksDoesNotAffectTheFrozenOnes) {
  freeze_job_input();
  for (NodeIndex node = 1; node < kNodeCount; ++node) views[node].file_count = 3;
  InputConfirmation confirmation(context, *job, {});
  poll_until([&] { return confirmation.poll_completion(); });
  EXPECT_FALSE(confirmation.find_rewrite());
}

TEST_F(InputChecksTest, StaleListingDoesNotConfirmAResubmission) {
  freeze_job_input();
  for (NodeIndex node = 1; node < kNodeCount; ++node) views[node].file_count = 1;
  EXPECT_THAT(resubmit_job(), testing::HasSubstr("the first has /input/1.csv"));
  for (NodeIndex node = 1; node < kNodeCount; ++node) views[node].file_count = 0;
  EXPECT_THAT(resubmit_job(), testing::HasSubstr("listed on node 0:1, but not"));
}

TEST_F(InputChecksTest, DisagreementAboutLaterFilesDoesNotAffectTheFrozenOnes) {
  freeze_job_input();
  views[3].file_count = 3;
  views[4].mounted_file_count = 1;
  InputConfirmation confirmation(context, *job, {});
  poll_until([&] { return confirmation.poll_completion(); });
  EXPECT_FALSE(confirmation.find_rewrite());
}

TEST_F(InputChecksTest, LastCheckContinuesPastNodesWithoutTheMount) {
  freeze_job_input();
  for (InputView& view : views) view.file_count = 0;
  run_last_check();
  views[0].check_error_code = ErrorCode::kUnavailable;
  views[7].check_error_code = ErrorCode::kInvalidInput;
  EXPECT_THAT([&] { run_last_check(); }, throws_error(ErrorCode::kInvalidInput, "submit it again"));
}

TEST_F(InputChecksTest, ResubmissionOutlivesTheNodesThatListedTheInput) {
  freeze_job_input();
  ASSERT_EQ(job->checkpoint.input().listing_digests_size(), 8);
  for (NodeIndex node = 0; node < 7; ++node) context.membership.decommission_node(node);
  EXPECT_EQ(resubmit_job(), "");
  context.membership.mark_down(7, "test");
  EXPECT_THAT(resubmit_job(), testing::HasSubstr("node 7:1 is down"));
  context.membership.decommission_node(7);
  // These status changes precede the submission only if the coordinator's clock was right.
  EXPECT_THAT(resubmit_job(), testing::HasSubstr("whether /input/0.csv was rewritten"));
  views[8].change_token = views[9].change_token = 0;  // the modification time
  EXPECT_EQ(resubmit_job(), "");
  views[8].change_token = views[9].change_token = kSubmittedNs + 1;
  EXPECT_THAT([&] { resubmit_job(); }, throws_error(ErrorCode::kInvalidInput, "0.csv was rewritten"));
}

TEST_F(InputChecksTest, ResubmissionAcceptsAJobWithoutChangeTokens) {
  JobCheckpoint part;
  *part.mutable_input() = *freeze_input({}, {{"", make_listing({.change_token = 0})}}).input;
  context.jobs.commit_checkpoint(*job, part, PHASE_INGEST);
  EXPECT_THAT(resubmit_job(), testing::HasSubstr("whether /input/0.csv was rewritten"));
  for (InputView& view : views) view.change_token = 0;  // the modification time
  EXPECT_EQ(resubmit_job(), "");
  for (InputView& view : views) view.change_token = kSubmittedNs + 1;
  EXPECT_THAT([&] { resubmit_job(); }, throws_error(ErrorCode::kInvalidInput, "0.csv was rewritten"));
}

TEST_F(InputChecksTest, NodesWithoutTheMountDoNotProveARemoval) {
  views[8].file_count = views[9].file_count = 0;
  freeze_job_input();
  for (NodeIndex node = 0; node < 8; ++node) context.membership.mark_down(node, "test");
  EXPECT_THAT(resubmit_job(), testing::HasSubstr("is down"));
}

TEST_F(InputChecksTest, NextCoordinatorContinuesTheListing) {
  for (int term = 0; term < 3; ++term) InputFreezer(context, *job).advance_step();
  EXPECT_EQ(listing_ids.size(), 1);
  context.jobs.change_state(*job, JOB_CANCELLED);
  context.jobs.change_state(*job, JOB_QUEUED);
  freeze_job_input();
  EXPECT_EQ(listing_ids.size(), 2);
}

TEST_F(InputChecksTest, ChangingAttributesFailTheListingOfANewFrozenInput) {
  freeze_job_input();
  // Only the second listing is refused.
  views.fill({.change_token = 100,
              .has_file_in_transit = true,
              .error_message = std::string(kChangingAttributesCause)});
  InputConfirmation confirmation(context, *job, {});
  EXPECT_THAT([&] { poll_until([&] { return confirmation.poll_completion() || job->stall; }); },
              throws_error(ErrorCode::kInvalidInput, "attributes keep changing"));
}

TEST_F(InputChecksTest, NewFileInTransitDelaysOnlyANewFrozenInput) {
  freeze_job_input();
  for (InputView& view : views) view.has_file_in_transit = true;
  InputConfirmation unchanged(context, *job, {});
  poll_until([&] { return unchanged.poll_completion(); });
  EXPECT_FALSE(unchanged.find_rewrite());

  for (InputView& view : views) view.change_token += 100;
  InputConfirmation rewritten(context, *job, {});
  poll_until([&] { return rewritten.poll_completion() || job->stall; });
  EXPECT_TRUE(job->stall);
  for (InputView& view : views) view.has_file_in_transit = false;
  poll_until([&] { return rewritten.poll_completion(); });
  EXPECT_TRUE(rewritten.find_rewrite());
  EXPECT_FALSE(job->stall);
}

}  // namespace
}  // namespace roundtrip
