// A growable array for bulk data. Unlike std::vector it leaves new elements uninitialized, and a large
// one lives in its own huge-page mapping: growth remaps instead of copying, so the peak resident size is
// the size in use, and release returns the pages to base/page_allocator.h.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>
#include <utility>

namespace roundtrip {

// Every non-empty allocation is followed by this many accessible bytes, so that a kernel may load or
// store a full machine word or vector at the last element.
inline constexpr size_t kArrayPaddingBytes = 64;

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

// Resizes an allocation of `old_bytes` to `new_bytes` and keeps its contents. Zero `new_bytes` frees it.
void* reallocate_array(void* memory, size_t old_bytes, size_t new_bytes);

template <class T>
class Array {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  using value_type = T;
  using iterator = T*;
  using const_iterator = const T*;

  Array() = default;
  explicit Array(size_t size) { resize(size); }
  Array(size_t size, const T& value) { assign(size, value); }
  explicit Array(std::span<const T> values) { append(values); }
  Array(Array&& other) noexcept { swap(other); }
  Array& operator=(Array&& other) noexcept {
    Array(std::move(other)).swap(*this);
    return *this;
  }
  ~Array() { reallocate_array(data_, capacity_ * sizeof(T), 0); }

  T* data() { return data_; }
  const T* data() const { return data_; }
  size_t size() const { return size_; }
  size_t size_bytes() const { return size_ * sizeof(T); }
  size_t capacity() const { return capacity_; }
  bool empty() const { return size_ == 0; }
  T* begin() { return data_; }
  T* end() { return data_ + size_; }
  const T* begin() const { return data_; }
  const T* end() const { return data_ + size_; }
  T& operator[](size_t index) { return data_[index]; }
  const T& operator[](size_t index) const { return data_[index]; }
  T& back() { return data_[size_ - 1]; }
  const T& back() const { return data_[size_ - 1]; }

  void reserve(size_t capacity) {
    if (capacity > capacity_) set_capacity(capacity);
  }
  // Like reserve, but puts an array of half a huge page or more in huge pages too, which speeds up random
  // access and makes up to one more huge page resident.
  void reserve_for_random_access(size_t capacity) {
    reserve(capacity * sizeof(T) < kHugePageBytes / 2
                ? capacity
                : std::max(capacity, 2 * kHugePageBytes / sizeof(T) + 1));
  }
  void resize(size_t size) {
    if (size > capacity_) [[unlikely]] {
      set_capacity(std::max(size, capacity_ + capacity_ / 2 + 8));
    }
    size_ = size;
  }
  void assign(size_t size, const T& value) {
    resize(size);
    std::fill_n(data_, size, value);
  }
  // Adds `count` uninitialized elements and returns the first.
  T* extend(size_t count) {
    resize(size_ + count);
    return end() - count;
  }
  void push_back(T value) { *extend(1) = value; }
  void pop_back() { --size_; }
  // `values` must not point into this array.
  void append(std::span<const T> values) {
    if (!values.empty()) std::memcpy(extend(values.size()), values.data(), values.size_bytes());
  }
  void clear() { size_ = 0; }
  void shrink_to_fit() { set_capacity(size_); }
  void swap(Array& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

 private:
  void set_capacity(size_t capacity) {
    data_ = static_cast<T*>(reallocate_array(data_, capacity_ * sizeof(T), capacity * sizeof(T)));
    capacity_ = capacity;
  }

  T* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

using Buffer = Array<uint8_t>;
using ByteSpan = std::span<const uint8_t>;

}  // namespace roundtrip
