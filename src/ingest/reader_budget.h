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
    bool can_resize(uint64_t size) const;
    // May exceed the capacity.
    void set_size(uint64_t size);
    // Throws InputMemoryError for a reservation that needs from `size_min` to `size_max` bytes. `cause` names
    // a part of the file, and `remedy` how to write the file with a smaller one.
    [[noreturn]] void throw_shortage(uint64_t size_min, uint64_t size_max, std::string_view path,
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
