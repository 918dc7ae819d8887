// Decides at one account which of its transfers cannot lie on a qualifying cycle.
//
// At each account of a cycle, a transfer in meets a transfer out. At all but one, the transfer out follows
// the other under the rule: they are *chained*. At the remaining account, the transfer in is the cycle's last
// and the transfer out its first: they *close* it. So a transfer needs a partner of either kind at each end,
// and a chained one at one end at least. Every test here is a necessary condition; the search applies the
// exact rule.
#pragma once

#include "graph/transfers/transfer_stream.h"

namespace roundtrip {

class TransferPruner {
 public:
  // An account with more partners keeps all its transfers. The limit is fixed, because the result must not
  // depend on a task's memory.
  static constexpr size_t kPartnerCountMax = size_t{1} << 17;
  static constexpr size_t kMemoryBytes = size_t{4} << 20;

  // Tests the transfers out of an account if `direction` is kForward, and otherwise those into it. The
  // partners are the account's transfers in the other direction. Self-transfers are neither tested nor
  // partners.
  TransferPruner(const TransferRuleRecord& rule, uint32_t min_length, uint32_t max_length,
                 Direction direction);

  // For each account, these are called in this order, and the last two each by ascending time.
  void start_account();
  void add_partner(const TransferRecord& record) {
    has_too_many_partners_ = partners_.size() == kPartnerCountMax;
    if (has_too_many_partners_) return;
    // A copy of a whole Partner would wait for the stores of its fields.
    Partner& partner = *partners_.extend(1);
    partner.transfer = {record.transfer.time, record.transfer.amount};
    partner.neighbor = record.neighbor;
    partner.flags = record.flags;
  }
  // In place of add_partner, for an account with more than kPartnerCountMax partners.
  void skip_account() { has_too_many_partners_ = true; }
  // Clears the flag of this end if `record` has no chained partner. Returns whether the transfer remains.
  bool try_keep_transfer(TransferRecord& record) {
    if (has_too_many_partners_) return true;
    const Vertex excluded_neighbor = excludes_two_cycles_ ? record.neighbor : kNoVertex;
    const uint8_t own_flag = get_chained_flag(get_opposite(direction_));
    if ((record.flags & own_flag) != 0 &&
        chained_window_.may_have_partner(partners_, record.transfer, excluded_neighbor))
      return true;
    record.flags &= ~own_flag;
    return record.flags != 0 &&
           closing_window_.may_have_partner(partners_, record.transfer, excluded_neighbor);
  }

 private:
  struct Partner {
    Transfer transfer;
    Vertex neighbor;
    uint8_t flags;
  };

  // Closed intervals, relative to a tested transfer.
  struct PartnerBounds {
    int64_t time_offset_min;
    int64_t time_offset_max;
    double amount_factor_min;
    double amount_factor_max;
  };

  // The partners of one kind whose times suit the tested transfer. A short window is scanned. A long one is
  // summarized by the counts of its amounts on a logarithmic scale, so a test takes constant amortized time.
  class PartnerWindow {
   public:
    PartnerWindow(PartnerBounds bounds, uint8_t required_flags)
        : bounds_(bounds), required_flags_(required_flags) {}

    // While `partners` still has the previous account's.
    void clear(std::span<const Partner> partners);
    // A partner with `excluded_neighbor` may be ignored.
    bool may_have_partner(std::span<const Partner> partners, Transfer transfer, Vertex excluded_neighbor);

   private:
    void count_amounts(std::span<const Partner> partners, size_t begin, size_t end);
    void update_count(const Partner& partner, int change);
    bool has_counted_amount(double amount_min, double amount_max) const;

    PartnerBounds bounds_;
    uint8_t required_flags_;
    size_t begin_ = 0;
    size_t end_ = 0;

    size_t counted_begin_ = 0;
    size_t counted_end_ = 0;
    Array<uint32_t> counts_;         // by bucket
    Array<uint64_t> occupied_bits_;  // of the buckets whose count is not 0
    size_t bucket_min_ = SIZE_MAX;   // of all partners of the account that were counted
    size_t bucket_max_ = 0;
  };

  static PartnerBounds make_bounds(const TransferRuleRecord& rule, uint32_t step_count_min,
                                   uint32_t step_count_max, bool is_partner_later);

  Direction direction_;
  bool excludes_two_cycles_;
  Array<Partner> partners_;
  bool has_too_many_partners_ = false;
  PartnerWindow chained_window_;
  PartnerWindow closing_window_;
};

}  // namespace roundtrip
