// Queries of the component table.
#include "api/protocol/api_error.h"
#include "api/server/routes.h"

namespace roundtrip::routes {
namespace {

std::vector<std::optional<Component>> find_components(LookupCache& cache, const JobComponents& job,
                                                      const std::vector<std::string>& accounts) {
  // A batch shares its round trips, and would evict the frequent accounts.
  if (accounts.size() != 1) return job.table.find_components(accounts);
  std::optional<Component> component = cache.find_answer(job.job_id, accounts[0]);
  if (component) return {component};
  component = job.table.find_component(accounts[0]);
  if (component) cache.store_answer(job.job_id, accounts[0], *component);
  return {component};
}

std::vector<std::optional<Component>> look_up_accounts(const RouteCall& call,
                                                       const std::vector<std::string>& accounts) {
  if (accounts.size() > kBatchAccountCountMax) {
    throw ApiError(ApiErrorKind::kTooLarge, "the batch has {} accounts; the limit is {}", accounts.size(),
                   kBatchAccountCountMax);
  }
  std::vector<std::optional<Component>> components;
  query_components(call, [&](const JobComponents& job) {
    components = find_components(call.context.lookup_cache, job, accounts);
  });
  return components;
}

ServerResponse make_lookup_response(const std::vector<std::string>& accounts,
                                    const std::vector<std::optional<Component>>& components) {
  return make_json_array_response(accounts.size(), [&](size_t index) -> Json {
    const std::optional<Component>& component = components[index];
    return {{"account", accounts[index]},
            {"component", component ? Json(component->label) : Json()},
            {"component_size", component ? Json(component->size) : Json()}};
  });
}

}  // namespace

ServerResponse get_component(const RouteCall& call) {
  const std::vector<std::string> accounts = call.target.list_values("account");
  if (accounts.empty()) throw Error(ErrorCode::kInvalidInput, "parameter account is required");
  const std::vector<std::optional<Component>> components = look_up_accounts(call, accounts);
  for (size_t index = 0; index < accounts.size(); ++index) {
    if (!components[index]) throw_unknown_account(call.subject, accounts[index]);
  }
  return make_lookup_response(accounts, components);
}

ServerResponse get_component_batch(const RouteCall& call) {
  const std::vector<std::string> accounts =
      parse_json_body(call.request, kBatchAccountCountMax).at("accounts");
  return make_lookup_response(accounts, look_up_accounts(call, accounts));
}

ServerResponse list_members(const RouteCall& call) {
  const std::string account = call.target.require_text("account");
  const std::string cursor = call.target.find_text("cursor").value_or("");
  const uint64_t limit = call.target.get_integer("limit", kDefaultMemberCount, 1, kBatchAccountCountMax);
  Json envelope;
  MemberPage page;
  query_components(call, [&](const JobComponents& job) {
    const std::optional<Component> component = job.table.find_component(account);
    if (!component) throw_unknown_account(call.subject, account);
    page = job.table.list_members(*component, cursor, limit);
    envelope = {{"component", component->label},
                {"component_size", component->size},
                {"members", Json::array()},
                {"next_cursor", page.next_cursor.empty() ? Json() : Json(page.next_cursor)}};
  });
  return make_json_array_response(
      page.accounts.size(), [&](size_t index) -> Json { return std::move(page.accounts[index]); }, envelope);
}

ServerResponse list_largest_components(const RouteCall& call) {
  const uint64_t limit =
      call.target.get_integer("limit", kDefaultLargestComponentCount, 1, kLargestComponentCountMax);
  std::vector<Component> components;
  query_components(call,
                   [&](const JobComponents& job) { components = job.table.list_largest_components(limit); });
  Json rows = Json::array();
  for (const Component& component : components) {
    rows.push_back({{"component", component.label}, {"component_size", component.size}});
  }
  return make_json_response(rows);
}

}  // namespace roundtrip::routes
