// An investigator's questions: the cycles of one account or of a list, and the accounts' numbers of cycles.
#include "api/protocol/api_error.h"
#include "api/protocol/coverage_headers.h"
#include "api/questions/account_listing.h"
#include "api/questions/cycle_cursor.h"
#include "api/server/routes.h"
#include "api/server/text_stream.h"
#include "base/catch_error.h"
#include "cluster/job_status.h"
#include "input/values/account_spelling.h"
#include "input/values/field_text.h"

namespace roundtrip::routes {
namespace {

// A page has less memory than a stream, because a node builds more of them at once, and it uses no disk.
constexpr size_t kPageInFlightBytes = 2 << 20;
constexpr size_t kStreamInFlightBytes = 4 << 20;
// The rows of a larger page are dropped, and listed again as a stream once its headers are known.
constexpr size_t kBufferedPageBytesMax = 2 << 20;
// Each stream of top accounts keeps at most this share of --node-memory.
constexpr uint64_t kTopPassBytesDivisor = 128;

struct ListedAccounts {
  std::vector<std::string> ids;  // none for all cycles
  bool needs_all = false;
  bool is_single = false;  // from the parameter `account`
};

std::shared_ptr<const QueriedJob> find_cached_job(const RouteCall& call) {
  ApiContext& context = call.context;
  if (context.queried_jobs.is_empty()) return nullptr;
  // The lease of `latest` may outlast the completion of a later job.
  if (is_latest_name(call.subject))
    return context.queried_jobs.find_job(context.client.get_job_status(call.subject).job_id());
  const std::shared_ptr<const JobComponents> components = context.client.find_components(call.subject);
  return components ? context.queried_jobs.find_job(components->job_id) : nullptr;
}

CycleQuery parse_query(const RequestTarget& target, const JobStatus& status) {
  CycleTextOptions options = parse_cycle_options(target);
  complete_cycle_options(status, options);
  CycleQuery query;
  query.set_is_jsonl(options.format == CycleTextFormat::kJsonl);
  query.set_max_length(options.max_length);
  query.set_lists_transfers(options.lists_transfers);
  query.set_has_currency(options.has_currency);
  if (const auto closed_since = parse_closed_since(status, target.find_text("closed_since"))) {
    query.set_closed_since_whole(closed_since->time.whole);
    query.set_closed_since_fraction(closed_since->time.fraction);
    if (closed_since->format_period_seconds)
      query.set_format_period_seconds(*closed_since->format_period_seconds);
  }
  return query;
}

// A key such as `match` belongs in the URL. Ignoring it would answer another question.
std::vector<std::string> parse_account_list(const ServerRequest& request) {
  const Json body = parse_json_body(request, kListedAccountCountMax);
  std::vector<std::string> ids = body.at("accounts");
  for (const auto& entry : body.items()) {
    if (entry.key() != "accounts")
      throw Error(ErrorCode::kInvalidInput, "the request body has the unknown key {}",
                  quote_excerpt(entry.key()));
  }
  return ids;
}

// The spelling of `account` in the results. Nothing if only the component table can decide it.
std::optional<std::string> find_unambiguous_spelling(const std::string& account, const InputSpec& spec) {
  const auto normalize = make_id_normalizer(spec);
  if (!normalize) return std::string(trim_spaces(account));
  const std::vector<std::string> spellings = normalize(trim_spaces(account));
  // "1.000" is then both a spelling of "1" and the normalized form of "1.000,00".
  const bool may_be_stored = spec.decimal_separator() == "." && (account + ":").find(".000:") != account.npos;
  if (spellings.size() > 1 || (may_be_stored && spellings.front() != account)) return std::nullopt;
  return spellings.front();
}

// Sets the accounts of `query`, and returns the response headers that describe them and the ranges. A list
// may have accounts that the job does not know, unless it has no others or a cycle needs all.
HttpHeaders resolve_accounts(const RouteCall& call, const QueriedJob& job, const ListedAccounts& listed,
                             CycleQuery& query) {
  // By name, because `latest` may have moved on since the snapshot.
  const std::string& name = job.status.spec().name();
  std::vector<std::string> spellings;
  std::vector<std::string_view> unknown_ids;
  const auto look_up_accounts = [&](const JobComponents& components) {
    spellings.clear();
    unknown_ids.clear();
    for (std::span ids(listed.ids); !ids.empty();) {
      const std::span batch = ids.first(std::min(ids.size(), kBatchAccountCountMax));
      ids = ids.subspan(batch.size());
      const std::vector<std::optional<Component>> found = components.table.find_components(batch);
      std::vector<std::string> resolved = components.table.resolve_accounts(batch);
      for (size_t index = 0; index < batch.size(); ++index)
        found[index] ? spellings.push_back(std::move(resolved[index])) : unknown_ids.push_back(batch[index]);
    }
  };
  ResultSelection coverage{job.selection.is_partial, job.selection.finished_ranges};
  try {
    query_components({call.context, call.request, call.target, name}, look_up_accounts);
  } catch (const Error& error) {
    if (!call.target.get_flag("reachable_only") || error.get_code() != ErrorCode::kUnavailable) throw;
    coverage.is_partial = true;
    spellings.clear();
    unknown_ids.clear();
    for (const std::string& id : listed.ids) {
      const std::optional<std::string> spelling = find_unambiguous_spelling(id, job.status.spec().input());
      if (!spelling) throw;
      spellings.push_back(*spelling);
    }
  }
  if (!unknown_ids.empty() && (spellings.empty() || listed.needs_all))
    throw_unknown_account(name, unknown_ids[0]);
  std::ranges::sort(spellings);
  query.mutable_accounts()->Assign(spellings.begin(), std::unique(spellings.begin(), spellings.end()));
  query.set_needs_all_accounts(listed.needs_all);

  HttpHeaders headers = format_coverage_headers(coverage);
  if (listed.is_single) headers.emplace_back("Roundtrip-Account", encode_percent(query.accounts(0)));
  if (!unknown_ids.empty()) {
    headers.emplace_back(kUnknownAccountCountHeader, std::to_string(unknown_ids.size()));
    headers.emplace_back(kUnknownAccountHeader, encode_percent(unknown_ids[0].substr(0, kAccountIdBytesMax)));
  }
  return headers;
}

Json describe_end(const CycleQuery& query, uint64_t row_count, const CycleTotals& totals,
                  const Json& next_cursor) {
  std::vector counts(totals.count_by_length().begin(), totals.count_by_length().end());
  counts.resize(query.max_length());
  return {{"row_count", row_count},
          {"cycle_count", count_cycles(totals)},
          {"cycle_count_by_length", counts},
          {"next_cursor", next_cursor}};
}

Json describe_end(const CycleQuery& query, const OrderedCycles& cycles, const CursorScope& cursor_scope) {
  const std::optional<std::string> key = cycles.find_next_key();
  return describe_end(query, cycles.get_row_count(), cycles.get_totals(),
                      key ? Json(format_cycle_cursor(cursor_scope, *key)) : Json());
}

// The rows come in the order of the parts' replies, so the blocks are read only once.
Json write_unordered_cycles(const PartCluster& cluster, const CycleQuery& query, std::span<const Part> parts,
                            PreemptibleWriter& writer) {
  PartRequest common;
  common.set_kind(PART_LIST_CYCLES);
  *common.mutable_query() = query;
  CycleTotals totals;
  const auto write_result = [&](const PartRequest&, const PartResult& result) {
    add_totals(totals, result.totals());
    if (!result.rows().empty()) writer.write_chunk(result.rows());
    return true;
  };
  run_bounded_parts(cluster, parts, write_result, common, kStreamInFlightBytes);
  return describe_end(query, query.lists_transfers() ? count_hops(totals) : count_cycles(totals), totals, {});
}

ServerResponse answer_from_job(const RouteCall& call, const ListedAccounts& listed,
                               const std::shared_ptr<const QueriedJob>& job) {
  CycleQuery query = parse_query(call.target, job->status);
  const std::string& job_id = job->status.job_id();
  const std::optional<std::string> cursor = call.target.find_text("cursor");
  const CursorScope cursor_scope{job_id, hash_cycle_selection(listed.ids, listed.needs_all, query)};
  const std::string after_key = parse_cycle_cursor(cursor_scope, cursor.value_or(""));
  const uint64_t limit = call.target.get_integer("limit", UINT64_MAX);
  HttpHeaders headers = resolve_accounts(call, *job, listed, query);
  const bool is_ordered = listed.is_single || listed.ids.empty() || cursor || limit != UINT64_MAX;
  // One cycle more than the limit shows whether a page follows. An unordered stream cannot continue with a
  // scan, so it must not read from an index that may be deleted meanwhile.
  CyclePlan plan =
      job->plan_query(query, after_key, std::max(limit, limit + 1), /*allows_excerpts=*/is_ordered);
  headers.emplace_back(kIndexHeader, plan.uses_index ? "true" : "false");

  // The end line of an account's cycles is like that of any stream, unless the client has asked for pages.
  const auto trim_end = [has_totals = cursor || !listed.is_single](const Json& end) {
    return has_totals ? end : Json{{"row_count", end.at("row_count")}};
  };
  TextStream stream{.content_type = query.is_jsonl() ? kJsonlType : kCsvType,
                    .header_line = format_cycle_header(get_text_options(query))};
  ServerResponse response;
  if (limit <= kPageCycleCountMax) {
    OrderedCycles cycles(job->cluster, query, std::move(plan), after_key, limit);
    response = {
        .content_type = stream.content_type, .body = stream.header_line, .headers = {{kJobIdHeader, job_id}}};
    size_t row_bytes = 0;
    cycles.write_rows({.in_flight_bytes = kPageInFlightBytes}, [&](std::string_view rows) {
      row_bytes += rows.size();
      if (row_bytes <= kBufferedPageBytesMax) response.body += rows;
    });
    const Json end = describe_end(query, cycles, cursor_scope);
    headers.emplace_back(kRowCountHeader, end.at("row_count").dump());
    headers.emplace_back("Roundtrip-Cycle-Count", end.at("cycle_count").dump());
    if (!end.at("next_cursor").is_null())
      headers.emplace_back("Roundtrip-Next-Cursor", end.at("next_cursor"));
    if (call.target.get_flag("end_line")) response.body += format_json({{"end", trim_end(end)}});
    if (row_bytes > kBufferedPageBytesMax) {
      stream.write_rows = [=](PreemptibleWriter& writer) {
        OrderedCycles(job->cluster, query, job->plan_query(query, after_key, limit + 1), after_key, limit)
            .write_rows({.in_flight_bytes = kPageInFlightBytes},
                        [&](std::string_view rows) { writer.write_chunk(rows); });
        return trim_end(end);
      };
      response = make_text_response(call, job->status, std::move(stream));
    }
  } else {
    const SortOptions sort_options{
        .merge = {.spill_directory = call.context.node.get_info().data_directory()},
        .in_flight_bytes = kStreamInFlightBytes,
        .is_cancelled = call.request.has_client_closed,
        .plan_scan = [job] { return job->plan_scan(); }};
    stream.write_rows = [=, query = std::move(query),
                         plan = std::move(plan)](PreemptibleWriter& writer) mutable {
      if (!is_ordered) return write_unordered_cycles(job->cluster, query, plan.parts, writer);
      OrderedCycles cycles(job->cluster, query, std::move(plan), after_key, limit);
      cycles.write_rows(sort_options, [&](std::string_view rows) { writer.write_chunk(rows); });
      return trim_end(describe_end(query, cycles, cursor_scope));
    };
    response = make_text_response(call, job->status, std::move(stream));
  }
  response.headers.insert(response.headers.end(), headers.begin(), headers.end());
  return response;
}

ServerResponse answer_question(const RouteCall& call, const ListedAccounts& listed) {
  const bool reachable_only = call.target.get_flag("reachable_only");
  // Only a page can be built again if the cached lists of nodes turn out to be stale.
  if (call.target.get_integer("limit", UINT64_MAX) <= kPageCycleCountMax && !reachable_only) {
    if (const std::shared_ptr<const QueriedJob> job = find_cached_job(call)) {
      try {
        ServerResponse response = answer_from_job(call, listed, job);
        if (find_header(response.headers, kIndexHeader) != "true") call.context.queried_jobs.remove_job(*job);
        return response;
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kUnavailable) throw;
        call.context.queried_jobs.remove_job(*job);
      }
    }
  }
  return answer_from_job(call, listed, call.context.load_queried_job(call.subject, reachable_only));
}

}  // namespace

ServerResponse stream_sorted_cycles(const RouteCall& call) {
  if (!call.target.find_text("account")) return answer_question(call, {});
  return answer_question(call, {.ids = {call.target.require_text("account")}, .is_single = true});
}

ServerResponse stream_listed_cycles(const RouteCall& call) {
  const std::string match = call.target.find_text("match").value_or("any");
  if (match != "any" && match != "all")
    throw Error(ErrorCode::kInvalidInput, "match must be any or all, not '{}'", match);
  const ListedAccounts listed{.ids = parse_account_list(call.request), .needs_all = match == "all"};
  if (listed.ids.empty()) throw Error(ErrorCode::kInvalidInput, "the list of accounts is empty");
  return answer_question(call, listed);
}

ServerResponse stream_accounts(const RouteCall& call) {
  const std::shared_ptr<const QueriedJob> job =
      call.context.load_queried_job(call.subject, call.target.get_flag("reachable_only"));
  const CycleQuery query = parse_query(call.target, job->status);
  std::optional<uint64_t> top_count;
  if (call.target.find_text("top")) top_count = call.target.get_integer("top", 0);
  const TopAccountOptions top_options{
      .pass_bytes_max = call.context.node.get_info().memory_bytes() / kTopPassBytesDivisor,
      .is_cancelled = call.request.has_client_closed};
  auto write_rows = [&context = call.context, job, query, top_count,
                     top_options](PreemptibleWriter& writer) -> Json {
    const auto reload_job = [&] {
      std::shared_ptr<const QueriedJob> current_job;
      catch_error([&] {
        current_job = context.load_queried_job(job->status.spec().name(), /*reachable_only=*/false);
      });
      return current_job && current_job->status.job_id() == job->status.job_id() ? current_job : nullptr;
    };
    AccountListing listing(job, query, writer, reload_job);
    return {{"row_count",
             top_count ? listing.write_top_accounts(*top_count, top_options) : listing.write_all_accounts()}};
  };
  ServerResponse response = make_text_response(call, job->status,
                                               {.content_type = query.is_jsonl() ? kJsonlType : kCsvType,
                                                .header_line = format_account_header(query),
                                                .write_rows = std::move(write_rows)});
  std::ranges::move(format_coverage_headers(job->selection), std::back_inserter(response.headers));
  response.headers.emplace_back(kIndexHeader,
                                job->index && !query.has_closed_since_whole() ? "true" : "false");
  return response;
}

}  // namespace roundtrip::routes
