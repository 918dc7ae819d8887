// Two spellings of an ID belong to different workers. Each worker sends the hash of every account's
// normalized form to the worker that this hash selects. A hash that arrives twice is a conflict or a
// collision, and the group compares the IDs to tell which. See journal/account-ids.md.
#include "ingest/account_conflicts.h"

#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <set>
#include <string>

#include "base/compute_pool.h"
#include "base/sort.h"
#include "ingest/account_spelling.h"
#include "ingest/field_text.h"

namespace roundtrip {
namespace {

constexpr size_t kYieldAccountCount = 1 << 14;

// Escapes all that is not ASCII, because the two spellings of a conflict may look the same.
std::string quote_spelling(std::string_view id) {
  std::string quoted = "\"";
  for (ByteSpan bytes = as_bytes(id); !bytes.empty();) {
    utf8proc_int32_t code_point = 0;
    const utf8proc_ssize_t size = utf8proc_iterate(bytes.data(), std::ssize(bytes), &code_point);
    bytes = bytes.subspan(std::max<utf8proc_ssize_t>(size, 1));
    quoted += code_point >= ' ' && code_point <= '~' ? std::string(1, static_cast<char>(code_point))
              : code_point <= UINT16_MAX             ? fmt::format("\\u{:04x}", code_point)
                                                     : fmt::format("\\U{:08x}", code_point);
  }
  return quoted + '"';
}

class SpellingChecker {
 public:
  SpellingChecker(WorkerContext& context, const InputSpec& spec, const AccountDictionary& accounts)
      : context_(context), spec_(spec), accounts_(accounts) {}

  // Collective. False if all IDs are printable ASCII in one letter case, without quoting or a separator.
  bool is_conflict_possible() const {
    std::array<uint64_t, 3> flags{};
    const auto inspect_account = [&flags](AccountView account) {
      if (account.is_integer()) return;
      uint8_t has_upper_case = 0;
      uint8_t has_lower_case = 0;
      uint8_t has_other_form = 0;
      for (const uint8_t byte : account.get_non_integer()) {
        has_upper_case |= static_cast<uint8_t>(byte - 'A') <= 'Z' - 'A';
        has_lower_case |= static_cast<uint8_t>(byte - 'a') <= 'z' - 'a';
        has_other_form |= (static_cast<uint8_t>(byte - '!') > '~' - '!') | (byte == '\'') | (byte == '.') |
                          (byte == ',') | (byte == '=') | (byte == '{');
      }
      flags[0] |= has_upper_case;
      flags[1] |= has_lower_case;
      flags[2] |= has_other_form;
    };
    visit_accounts(inspect_account);
    visit_excluded_accounts(inspect_account);
    context_.exchange.reduce_all(flags, Reduction::kMax);
    const auto [has_upper_case, has_lower_case, has_other_form] = flags;
    return ((has_upper_case & has_lower_case) | has_other_form) != 0;
  }

  // Collective. Returns this worker's part of the hashes, sorted. The exclusion list adds a hash only once,
  // so it may list several spellings of an ID.
  Array<uint64_t> shuffle_hashes() const {
    Array<uint64_t> hashes;
    Round round(context_.exchange,
                {handle_records<uint64_t>([&](uint64_t hash) { hashes.push_back(hash); })});
    const auto send_hash = [&round, worker_count = context_.exchange.get_worker_count()](uint64_t hash) {
      round.send(select_bucket(hash, worker_count), hash);
    };
    visit_accounts([&](AccountView account) { send_hash(compute_normalized_hash(account)); });
    Array<uint64_t> excluded_hashes;
    visit_excluded_accounts(
        [&](AccountView account) { excluded_hashes.push_back(compute_normalized_hash(account)); });
    sort_unique_keys(excluded_hashes);
    std::ranges::for_each(excluded_hashes, send_hash);
    round.finish();
    sort_keys(hashes);
    return hashes;
  }

  // Collective. Throws if the accounts with the normalized hash `hash` include a conflict.
  void check_accounts_with_hash(uint64_t hash) const {
    // By normalized form, the least two spellings. Accounts of the graph precede excluded ones.
    std::map<std::string, std::set<Spelling>> groups;
    const auto add_spelling = [&](AccountView account, bool is_excluded) {
      if (compute_normalized_hash(account) != hash) return;
      std::set<Spelling>& group = groups[normalize_id(account.to_string(), spec_)];
      group.insert({is_excluded, account.to_string()});
      if (group.size() > 2) group.erase(std::prev(group.end()));
    };
    visit_accounts([&](AccountView account) { add_spelling(account, /*is_excluded=*/false); });
    visit_excluded_accounts([&](AccountView account) { add_spelling(account, /*is_excluded=*/true); });
    Buffer own_bytes;
    for (const Spelling& spelling : groups | std::views::values | std::views::join) {
      own_bytes.push_back(spelling.is_excluded);
      AccountView::parse_text(spelling.id).append_encoded(own_bytes);
    }
    for (const Buffer& bytes : context_.exchange.gather_all(own_bytes)) {
      for (ByteReader reader(bytes); !reader.is_at_end();) {
        const bool is_excluded = reader.read_value<uint8_t>() != 0;
        add_spelling(AccountView::read_encoded(reader), is_excluded);
      }
    }
    for (const std::set<Spelling>& group : groups | std::views::values) {
      if (group.size() == 2 && !group.begin()->is_excluded) throw_conflict(*group.begin(), *group.rbegin());
    }
  }

 private:
  struct Spelling {
    bool is_excluded;
    std::string id;

    auto operator<=>(const Spelling&) const = default;
  };

  [[noreturn]] static void throw_conflict(const Spelling& first, const Spelling& second) {
    throw Error(ErrorCode::kInvalidInput,
                "the account IDs {} and {}{} differ only in letter case, a zero fraction, digit grouping, "
                "quoting, Unicode form or invisible characters; pass --ids exact|normalized|distinct: --ids "
                "normalized reads them as one account, and --ids distinct as two. So does --ids exact, which "
                "also reads NULL as an account and a row of totals as a transfer",
                quote_spelling(first.id), quote_spelling(second.id),
                second.is_excluded ? " (in --exclude-accounts)" : "");
  }

  void visit_accounts(auto visit) const {
    size_t visited_count = 0;
    accounts_.visit_accounts([&](AccountView account) {
      if (++visited_count % kYieldAccountCount == 0) {
        context_.throw_if_cancelled();
        ComputePool::run_pending_jobs();
      }
      visit(account);
    });
  }

  // Every worker has the list, and the first one accounts for it.
  void visit_excluded_accounts(auto visit) const {
    if (context_.exchange.get_worker_index() != 0) return;
    for (const std::string& id : spec_.excluded_accounts()) visit(AccountView::parse_text(trim_spaces(id)));
  }

  uint64_t compute_normalized_hash(AccountView account) const {
    if (account.is_integer()) return account.compute_hash();
    const std::string id = normalize_id(account.get_non_integer(), spec_);
    return AccountView::parse_text(id).compute_hash();
  }

  WorkerContext& context_;
  const InputSpec& spec_;
  const AccountDictionary& accounts_;
};

}  // namespace

void check_account_spellings(WorkerContext& context, const InputSpec& spec,
                             const AccountDictionary& accounts) {
  const SpellingChecker checker(context, spec, accounts);
  if (!spec.ids().empty() || !checker.is_conflict_possible()) return;
  const Array<uint64_t> hashes = checker.shuffle_hashes();
  const uint64_t* repeated = std::adjacent_find(hashes.begin(), hashes.end());
  while (context.exchange.reduce_all(repeated != hashes.end(), Reduction::kMax) != 0) {
    const uint64_t hash =
        context.exchange.reduce_all(repeated == hashes.end() ? UINT64_MAX : *repeated, Reduction::kMin);
    checker.check_accounts_with_hash(hash);
    repeated = std::adjacent_find(std::upper_bound(repeated, hashes.end(), hash), hashes.end());
  }
}

}  // namespace roundtrip
