#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <deque>

#include "base/time.h"
#include "zinnia/traffic.pb.h"

namespace zinnia::traffic {

inline constexpr Duration kHistogramInterval = 100ms;

// Delays in ticks below 64 have a bin each. Above that, each power of two has 32 bins.
inline constexpr uint32_t kBinCount = 32 * 28;

inline uint32_t get_delay_bin(uint32_t ticks) {
  const auto shift = static_cast<uint32_t>(std::bit_width(ticks | 63U)) - 6;
  return 32 * shift + (ticks >> shift);
}

// The largest delay in `bin`, in ticks.
inline uint32_t get_bin_maximum(uint32_t bin) {
  const uint32_t shift = std::max(bin / 32, 1U) - 1;
  return ((bin - 32 * shift + 1) << shift) - 1;
}

// The delays of one stream. Storage is sparse, so a slow stream takes little memory, and grows in
// small blocks, so a fast stream never waits for a copy.
class DelayRecorder {
 public:
  void record_delay(Time send_time, uint32_t ticks) {
    // Replies and scheduled packets interleave, so two adjacent intervals are open at a time.
    const auto millisecond = static_cast<uint32_t>(send_time / 1ms);
    Maximum& maximum = open_maxima_[millisecond % 2];
    if (maximum.millisecond != millisecond) {
      close_maximum(maximum);
      maximum = {millisecond, 0};
    }
    maximum.ticks = std::max(maximum.ticks, ticks);

    const auto interval = static_cast<uint32_t>(send_time / kHistogramInterval);
    Histogram& histogram = open_histograms_[interval % 2];
    if (histogram.interval != interval) {
      close_histogram(histogram);
      histogram.interval = interval;
    }
    ++histogram.counts[get_delay_bin(ticks)];
  }

  void write_record(proto::DelayRecord& record);
  // Writes one bin for each closed interval: that of its median, with the count of all its packets.
  void write_medians(proto::DelayRecord& record);

 private:
  static constexpr uint32_t kUnused = UINT32_MAX;

  struct Maximum {
    uint32_t millisecond = kUnused;
    uint32_t ticks = 0;
  };
  struct Histogram {
    uint32_t interval = kUnused;
    std::array<uint32_t, kBinCount> counts{};
  };
  struct BinCount {
    uint32_t interval;
    uint32_t bin;
    uint32_t count;
  };

  static void write_bins(std::deque<BinCount>& bins, proto::DelayRecord& record);
  void close_maximum(Maximum& maximum);
  void close_histogram(Histogram& histogram);

  std::array<Maximum, 2> open_maxima_;
  std::array<Histogram, 2> open_histograms_;
  std::deque<Maximum> maxima_;
  std::deque<BinCount> bin_counts_;
  std::deque<BinCount> medians_;
};

}  // namespace zinnia::traffic
