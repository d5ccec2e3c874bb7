#include "traffic/delay_recorder.h"

#include <utility>

namespace zinnia::traffic {

void DelayRecorder::close_maximum(Maximum& maximum) {
  if (maximum.millisecond != kUnused) {
    maxima_.push_back(std::exchange(maximum, {}));
  }
}

void DelayRecorder::close_histogram(Histogram& histogram) {
  for (uint32_t bin = 0; bin < kBinCount; ++bin) {
    if (histogram.counts[bin] != 0) {
      bin_counts_.push_back({histogram.interval, bin, std::exchange(histogram.counts[bin], 0)});
    }
  }
}

void DelayRecorder::write_record(proto::DelayRecord& record) {
  for (size_t index = 0; index < 2; ++index) {
    close_maximum(open_maxima_[index]);
    close_histogram(open_histograms_[index]);
  }
  std::ranges::sort(maxima_, {}, &Maximum::millisecond);
  std::ranges::sort(bin_counts_, {}, &BinCount::interval);
  for (const Maximum& maximum : maxima_) {
    record.add_maximum_milliseconds(maximum.millisecond);
    record.add_maximum_delays(maximum.ticks);
  }
  for (const BinCount& entry : bin_counts_) {
    record.add_histogram_intervals(entry.interval);
    record.add_histogram_bins(entry.bin);
    record.add_histogram_counts(entry.count);
  }
}

}  // namespace zinnia::traffic
