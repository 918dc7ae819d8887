#include "unit/metadata/seed_cluster.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "net/tls_context.h"
#include "unit/support/error_code.h"
#include "unit/support/wait_until.h"

namespace roundtrip {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kFirstPort = 2100;
constexpr unsigned kPortsPerNode = 8;
constexpr size_t kSearchedBytesMax = size_t{4} << 20;
constexpr std::string_view kFailureScriptName = "failure.sh";
constexpr std::string_view kTestPrefix = "test/";

std::string make_process_host() {
  const auto process_id = static_cast<unsigned>(getpid());
  return fmt::format("127.{}.{}.{}", 128 + (process_id >> 16), (process_id >> 8) % 256, process_id % 256);
}

}  // namespace

SeedCluster::SeedCluster(const Options& options)
    : member_nodes_(options.member_nodes), nodes_(std::ranges::max(member_nodes_) + 1) {
  static unsigned next_port = kFirstPort;
  options_.listen_host = make_process_host();
  options_.directory = directory_.get_path();
  for (Node& node : nodes_) {
    node.address = fmt::format("{}:{}", options_.listen_host, next_port);
    next_port += kPortsPerNode;
  }
  for (const unsigned node_index : member_nodes_) options_.seeds.push_back(nodes_[node_index].address);
  if (options.uses_tls) {
    create_credentials(options_.directory / "credentials");
    std::vector<std::string> hosts = {options_.listen_host};
    for (const std::string& seed : options_.seeds) {
      const CertificateNames names = make_certificate_names(options_.seeds, seed);
      hosts.insert(hosts.end(), {names.timeline_name, names.seed_name});
    }
    options_.credentials = issue_host_certificate(load_credentials(options_.directory / "credentials"), hosts,
                                                  options_.directory / "host.pem");
  }
  if (options.wraps_etcd) {
    const fs::path wrapper_path = options_.directory / "etcd-wrapper";
    // The first argument is --name=member-INDEX.
    std::ofstream(wrapper_path) << fmt::format(
        "#!/bin/sh\ncd '{}'/\"${{1#--name=}}\"\nif [ -s {} ]; then . ./{}; fi\nexec '{}' \"$@\"\n",
        options_.directory.string(), kFailureScriptName, kFailureScriptName,
        make_member_layout(options_).etcd_program.string());
    fs::permissions(wrapper_path, fs::perms::owner_all);
    options_.etcd_program = wrapper_path;
  }
  layout_ = make_member_layout(options_);
}

fs::path SeedCluster::get_member_directory(unsigned member_index) const {
  return options_.directory / fmt::format("member-{}", member_index);
}

fs::path SeedCluster::get_data_directory(unsigned member_index) const {
  return get_member_directory(member_index) / "data";
}

std::shared_ptr<EtcdClient> SeedCluster::make_client(unsigned member_index) const {
  return std::make_shared<EtcdClient>(
      layout_.client_addresses[member_index],
      options_.credentials ? create_mutual_tls_context(*options_.credentials) : nullptr, options_.key_prefix);
}

void SeedCluster::start_node(unsigned node_index) {
  Node& node = nodes_[node_index];
  node.transport = std::make_unique<Transport>(TransportOptions{.listen_address = parse_address(node.address),
                                                                .cluster_secret = "secret",
                                                                .tls_credentials = options_.credentials});
  node.service = std::make_unique<MetadataService>(options_, *node.transport);
}

void SeedCluster::start_nodes(const std::vector<unsigned>& node_indexes) {
  for (const unsigned node_index : node_indexes) start_node(node_index);
}

void SeedCluster::stop_node(unsigned node_index) {
  nodes_[node_index].service.reset();
  nodes_[node_index].transport.reset();
}

void SeedCluster::start_all_nodes() {
  for (unsigned index = 0; index < nodes_.size(); ++index) {
    if (!nodes_[index].service) start_node(index);
  }
  for (unsigned index = 0; index < member_nodes_.size(); ++index) wait_until_joined(index);
}

void SeedCluster::stop_all_nodes() {
  for (unsigned index = 0; index < nodes_.size(); ++index) stop_node(index);
}

MemberStatus SeedCluster::get_status(unsigned member_index) const {
  const auto statuses = nodes_[member_nodes_[member_index]].service->get_member_statuses();
  return *std::ranges::find(statuses, member_index, &MemberStatus::member_index);
}

void SeedCluster::wait_for_reason(unsigned member_index, const std::string& text) const {
  wait_until([&] { return get_status(member_index).wait_reason.find(text) != std::string::npos; });
}

void SeedCluster::wait_until_joined(unsigned member_index) const {
  wait_until([&] { return get_status(member_index).wait_reason.empty(); });
}

std::shared_ptr<FencedStore> SeedCluster::wait_for_coordinator() {
  std::shared_ptr<FencedStore> handle;
  wait_until([&] {
    return std::ranges::any_of(nodes_, [&](const Node& node) {
      handle = node.service ? node.service->get_election().get_handle() : nullptr;
      return handle && !catch_error_code([&] { handle->confirm_epoch(std::chrono::milliseconds(1)); });
    });
  });
  return handle;
}

unsigned SeedCluster::get_node_index(const CoordinatorTerm& term) const {
  return static_cast<unsigned>(std::ranges::find(nodes_, term.node(), &Node::address) - nodes_.begin());
}

unsigned SeedCluster::find_raft_leader() const {
  unsigned index = 0;
  wait_until([&] {
    index = (index + 1) % member_nodes_.size();
    const EtcdStatus status = make_client(index)->fetch_status(kTestRequestTimeout);
    return status.leader_id == status.member_id;
  });
  return index;
}

void SeedCluster::write_value(const std::string& key, const std::string& value) {
  const Transaction transaction = Transaction().put_value(std::string(kTestPrefix) + key, value);
  wait_until(
      [&] { return !catch_error_code([&] { wait_for_coordinator()->commit_transaction(transaction); }); });
}

Values SeedCluster::read_values() {
  std::vector<KeyValue> entries;
  wait_until(
      [&] { return !catch_error_code([&] { entries = wait_for_coordinator()->read_prefix(kTestPrefix); }); });
  Values values;
  for (const KeyValue& entry : entries) values[entry.key.substr(kTestPrefix.size())] = entry.value;
  return values;
}

void SeedCluster::wait_for_member_value(unsigned member_index, const std::string& key,
                                        const std::string& value) const {
  const auto client = make_client(member_index);
  const std::string full_key = std::string(kTestPrefix) + key;
  wait_until([&] {
    RangePage page;
    catch_error_code([&] { page = client->read_range({full_key, full_key + '\0'}, kTestRequestTimeout); });
    return !page.has_damaged_entry() && find_entry(page.entries, full_key).value == value;
  });
}

void SeedCluster::set_etcd_failure(unsigned member_index, const std::string& script) const {
  std::ofstream(get_member_directory(member_index) / kFailureScriptName) << script;
}

void SeedCluster::save_disk(unsigned member_index) const {
  fs::remove_all(get_member_directory(member_index).string() + ".saved");
  fs::copy(get_member_directory(member_index), get_member_directory(member_index).string() + ".saved",
           fs::copy_options::recursive);
}

void SeedCluster::restore_disk(unsigned member_index) const {
  wipe_disk(member_index);
  fs::rename(get_member_directory(member_index).string() + ".saved", get_member_directory(member_index));
}

void SeedCluster::wipe_disk(unsigned member_index) const {
  fs::remove_all(get_member_directory(member_index));
}

size_t flip_bit_in_text(const fs::path& path, const std::string& text) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  std::string bytes(std::min<size_t>(file_size(path), kSearchedBytesMax), '\0');
  file.read(bytes.data(), std::ssize(bytes));
  size_t count = 0;
  for (size_t offset = bytes.find(text); offset != std::string::npos; offset = bytes.find(text, offset + 1)) {
    file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(text.front() ^ 1));
    ++count;
  }
  return count;
}

}  // namespace roundtrip
