#include "traffic/delay_recorder.h"

#include <numeric>
#include <utility>

namespace zinnia::traffic {

void DelayRecorder::close_maximum(Maximum& maximum) {
  if (maximum.millisecond != kUnused) {
    maxima_.push_back(std::exchange(maximum, {}));
  }
}

void DelayRecorder::close_histogram(Histogram& histogram) {
  const uint32_t total = std::reduce(histogram.counts.begin(), histogram.counts.end());
  for (uint32_t bin = 0, sum = 0; sum < total; ++bin) {
    const uint32_t count = std::exchange(histogram.counts[bin], 0);
    if (count == 0) {
      continue;
    }
    bin_counts_.push_back({histogram.interval, bin, count});
    if (2 * sum < total && total <= 2 * (sum + count)) {
      medians_.push_back({histogram.interval, bin, total});
    }
    sum += count;
  }
}

void DelayRecorder::write_record(proto::DelayRecord& record) {
  for (size_t index = 0; index < 2; ++index) {
    close_maximum(open_maxima_[index]);
    close_histogram(open_histograms_[index]);
  }
  std::ranges::sort(maxima_, {}, &Maximum::millisecond);
  for (const Maximum& maximum : maxima_) {
    record.add_maximum_milliseconds(maximum.millisecond);
    record.add_maximum_delays(maximum.ticks);
  }
  write_bins(bin_counts_, record);
}

void DelayRecorder::write_medians(proto::DelayRecord& record) { write_bins(medians_, record); }

void DelayRecorder::write_bins(std::deque<BinCount>& bins, proto::DelayRecord& record) {
  if (!std::ranges::is_sorted(bins, {}, &BinCount::interval)) {
    std::ranges::sort(bins, {}, &BinCount::interval);
  }
  for (const BinCount& entry : bins) {
    record.add_histogram_intervals(entry.interval);
    record.add_histogram_bins(entry.bin);
    record.add_histogram_counts(entry.count);
  }
}

}  // namespace zinnia::traffic
