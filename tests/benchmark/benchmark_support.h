#pragma once

#include <benchmark/benchmark.h>
#include <sys/mman.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <vector>

#include "function/pipeline.h"
#include "state/section_codec.h"
#include "state/table.h"

namespace zinnia {

// Huge pages that are faulted in before any timing starts.
class PrefaultedAllocator final : public PageAllocator {
 public:
  PrefaultedAllocator() {
    constexpr size_t kSize = size_t{3} << 29;
    auto* memory = static_cast<uint8_t*>(std::aligned_alloc(2 << 20, kSize));
    madvise(memory, kSize, MADV_HUGEPAGE);
    std::memset(memory, 1, kSize);
    for (size_t end = kSize; end != 0; end -= kPageSize) {
      pages_.push_back(memory + end - kPageSize);
    }
  }

  uint8_t* allocate_page() override {
    uint8_t* page = pages_.at(pages_.size() - 1);
    pages_.pop_back();
    return page;
  }
  void free_page(uint8_t* page) override { pages_.push_back(page); }

 private:
  std::vector<uint8_t*> pages_;
};

inline PageAllocator& get_allocator() {
  static PrefaultedAllocator allocator;
  return allocator;
}

class CallTimer {
 public:
  template <typename Call>
  void time_call(Call call) {
    const auto start = std::chrono::steady_clock::now();
    call();
    durations_us_.push_back(
        static_cast<double>((std::chrono::steady_clock::now() - start).count()) / 1e3);
  }

  void report_calls(benchmark::State& state, const std::string& name, size_t item_count) {
    std::ranges::sort(durations_us_);
    double total_us = 0;
    for (const double duration : durations_us_) {
      total_us += duration;
    }
    state.counters[name + "_ns"] = total_us * 1e3 / static_cast<double>(item_count);
    state.counters[name + "_p50_us"] = durations_us_[durations_us_.size() / 2];
    state.counters[name + "_p999_us"] = durations_us_[durations_us_.size() * 999 / 1000];
    state.counters[name + "_max_us"] = durations_us_.back();
  }

 private:
  std::vector<double> durations_us_;
};

inline uint32_t pick_flow(uint64_t& counter, uint32_t flow_count) {
  return uint64_t{KeyHasher(1).compute_hash(view_object(++counter).data(), 8)} * flow_count >> 32;
}

struct Replica {
  explicit Replica(const proto::VSwitchConfig& config) {
    pipeline.apply_config(config).IgnoreError();
  }

  // What a primary does after each turn. Returns the change set as it is in the log.
  Bytes commit_changes(ByteVector& buffer) {
    buffer.clear();
    store.write_changes(buffer);
    store.set_undo_recording(true);
    store.commit_changes(store.get_undo_mark());
    return compress_sections(buffer);
  }

  StateStore store{get_allocator()};
  DropCounters drops;
  Pipeline pipeline{store, drops};
};

}  // namespace zinnia
