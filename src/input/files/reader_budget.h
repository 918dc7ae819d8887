// Bounds the memory whose size an input file dictates: Parquet footers, pages and dictionaries, and zstd
// windows. Not thread-safe.
#pragma once

#include <cstdint>
#include <string_view>

namespace roundtrip {

class ReaderBudget {
 public:
  // Returns its bytes when it is destroyed.
  class Reservation {
   public:
    explicit Reservation(ReaderBudget& budget) : budget_(budget) {}
    Reservation(const Reservation&) = delete;
    ~Reservation() { set_size(0); }

    uint64_t get_size() const { return size_; }
    // Of the budget's other reservations.
    uint64_t get_other_bytes() const { return budget_.used_bytes_ - size_; }
    bool can_resize(uint64_t size) const;
    // May exceed the capacity.
    void set_size(uint64_t size);
    // Throws InputMemoryError for a reader that needs from `bytes_min` to `bytes_max` in all reservations
    // together. `cause` names a part of the file, and `remedy` how to write the file with a smaller one.
    [[noreturn]] void throw_shortage(uint64_t bytes_min, uint64_t bytes_max, std::string_view path,
                                     std::string_view cause, std::string_view remedy) const;

   private:
    ReaderBudget& budget_;
    uint64_t size_ = 0;
  };

  uint64_t get_capacity_bytes() const { return capacity_bytes_; }
  void set_capacity_bytes(uint64_t bytes) { capacity_bytes_ = bytes; }

 private:
  uint64_t capacity_bytes_ = UINT64_MAX;
  uint64_t used_bytes_ = 0;
};

}  // namespace roundtrip
