#include "traffic/delay_analysis.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "traffic/delay_recorder.h"
#include "traffic/frame.h"
#include "traffic/sequence.h"

namespace zinnia::traffic {
namespace {

double convert_to_us(uint32_t ticks) {
  return std::chrono::duration<double, std::micro>(ticks * kTick).count();
}

uint32_t subtract_saturating(uint32_t value, uint32_t amount) {
  return value - std::min(value, amount);
}

class Histogram {
 public:
  void add_delay(uint32_t ticks, uint64_t count) {
    counts_[get_delay_bin(ticks)] += count;
    total_ += count;
  }
  uint64_t get_total() const { return total_; }

  // In ticks. Zero if the histogram is empty.
  uint32_t get_percentile(double fraction) const {
    const auto rank = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(total_)));
    uint32_t bin = 0;
    for (uint64_t count = counts_[0]; count < rank; count += counts_[bin]) {
      ++bin;
    }
    return get_bin_maximum(bin);
  }

 private:
  std::array<uint64_t, kBinCount> counts_{};
  uint64_t total_ = 0;
};

bool overlaps_window(const Window& window, Time begin, Duration length) {
  return begin < window.end && window.begin < begin + length;
}

const Window kWholeRun{{}, kNever};

// Calls visit(index, start) for each of the sorted `intervals` of `length` that overlaps `window`.
template <typename Visit>
void visit_intervals(const google::protobuf::RepeatedField<uint32_t>& intervals, Duration length,
                     const Window& window, Visit visit) {
  for (auto interval = std::lower_bound(intervals.begin(), intervals.end(), window.begin / length);
       interval != intervals.end() && *interval * length < window.end; ++interval) {
    visit(static_cast<int>(interval - intervals.begin()), *interval * length);
  }
}

// Calls visit(interval start, ticks, count) for every histogram entry that overlaps `window`.
template <typename Visit>
void visit_bins(const proto::DelayRecord& record, const Window& window, Visit visit) {
  visit_intervals(
      record.histogram_intervals(), kHistogramInterval, window, [&](int index, Time time) {
        visit(time, get_bin_maximum(record.histogram_bins(index)), record.histogram_counts(index));
      });
}

// Calls visit(millisecond start, ticks) for every maximum that overlaps `window`.
template <typename Visit>
void visit_maxima(const proto::DelayRecord& record, const Window& window, Visit visit) {
  visit_intervals(record.maximum_milliseconds(), 1ms, window,
                  [&](int index, Time time) { visit(time, record.maximum_delays(index)); });
}

// Of the intervals that start in [begin, end).
Histogram sum_bins(const proto::DelayRecord& record, Time begin, Time end) {
  Histogram histogram;
  visit_bins(record, {begin, end}, [&](Time time, uint32_t ticks, uint64_t count) {
    histogram.add_delay(ticks, time >= begin ? count : 0);
  });
  return histogram;
}

uint32_t compute_baseline_median(const proto::DelayRecord& record, const Window& window) {
  const Histogram histogram = sum_bins(record, window.begin, window.end - kHistogramInterval + 1ns);
  return histogram.get_total() > 0 || record.histogram_bins().empty()
             ? histogram.get_percentile(0.5)
             : get_bin_maximum(*std::ranges::min_element(record.histogram_bins()));
}

// Calls visit(interval start, median ticks) for each interval from `earliest` on, until it returns
// false. Records with only the medians give the same calls as complete ones.
template <typename Visit>
void visit_medians(const proto::DelayRecord& record, Time earliest, Visit visit) {
  const auto& intervals = record.histogram_intervals();
  auto interval =
      std::lower_bound(intervals.begin(), intervals.end(), earliest / kHistogramInterval);
  for (; interval != intervals.end();
       interval = std::upper_bound(interval, intervals.end(), *interval)) {
    const Time begin = *interval * kHistogramInterval;
    if (!visit(begin, sum_bins(record, begin, begin + 1ns).get_percentile(0.5))) {
      return;
    }
  }
}

// Over the intervals in `window`, or over all of them for a stream that started later.
uint32_t compute_median_of_medians(const proto::DelayRecord& record, const Window& window) {
  Histogram medians;
  bool started_in_window = false;
  visit_medians(record, window.begin + kHistogramInterval - 1ns, [&](Time begin, uint32_t ticks) {
    if (begin + kHistogramInterval <= window.end) {
      started_in_window = true;
    } else if (started_in_window) {
      return false;
    }
    medians.add_delay(ticks, 1);
    return true;
  });
  return medians.get_percentile(0.5);
}

// Histograms of excess delay, one for each second of a window.
class SecondHistograms {
 public:
  explicit SecondHistograms(Time begin) : begin_(begin - begin % kHistogramInterval) {}

  void add_delay(Time time, uint32_t ticks, uint64_t count) {
    seconds_[(time - begin_) / 1s].add_delay(ticks, count);
  }

  std::optional<double> get_worst_p99_us() const {
    std::optional<double> worst;
    for (const auto& [second, histogram] : seconds_) {
      worst = std::max(worst.value_or(0), convert_to_us(histogram.get_percentile(0.99)));
    }
    return worst;
  }

 private:
  Time begin_;
  std::map<int64_t, Histogram> seconds_;
};

struct DelayAccumulator {
  DelaySummary summarize_delays() const {
    // A bin's upper bound can exceed the exact maximum.
    const auto get_percentile_us = [&](double fraction) {
      return convert_to_us(std::min(max_ticks, histogram.get_percentile(fraction)));
    };
    return {histogram.get_total(), get_percentile_us(0.5), get_percentile_us(0.99),
            convert_to_us(max_ticks)};
  }

  Histogram histogram;
  uint32_t max_ticks = 0;
};

// Adds each delay of a tenant of `windows` to the accumulator that select(tenant, interval start)
// returns, unless null.
template <typename Select>
void accumulate_delays(const proto::TrafficResults& results, const std::vector<Window>& windows,
                       Select select) {
  for (const proto::ReceiverRecord& receiver : results.receivers()) {
    const uint32_t tenant = receiver.stream().tenant();
    if (std::ranges::none_of(windows,
                             [&](const Window& window) { return window.has_tenant(tenant); })) {
      continue;
    }
    visit_bins(receiver.delays(), kWholeRun, [&](Time time, uint32_t ticks, uint64_t count) {
      if (DelayAccumulator* accumulator = select(tenant, time)) {
        accumulator->histogram.add_delay(ticks, count);
      }
    });
    visit_maxima(receiver.delays(), kWholeRun, [&](Time time, uint32_t ticks) {
      if (DelayAccumulator* accumulator = select(tenant, time - time % kHistogramInterval)) {
        accumulator->max_ticks = std::max(accumulator->max_ticks, ticks);
      }
    });
  }
}

}  // namespace

uint32_t ExcessAnalysis::Stream::get_baseline_ticks(Time send_time) const {
  Duration added{};
  for (const AddedPropagation& addition : additions) {
    if (overlaps_window(addition.window, send_time, 1ms)) {
      added = std::max(added, addition.delay);
    }
  }
  return median_ticks + added / kTick;
}

Duration ExcessAnalysis::Stream::compute_outage(const Window& window) const {
  const proto::DelayRecord& delays = receiver->delays();
  // Maps a millisecond of send time to the largest delay in it.
  std::map<Time, Duration> maxima;
  // The first delivery after the window ends an outage whose packets were all lost.
  const auto& milliseconds = delays.maximum_milliseconds();
  const auto last = std::upper_bound(milliseconds.begin(), milliseconds.end(), window.end / 1ms);
  const Time end = last == milliseconds.end() ? kNever : Time(*last * 1ms + 1ms);
  visit_maxima(delays, {window.begin, end}, [&](Time time, uint32_t ticks) {
    maxima[time] = std::max(maxima[time], ticks * kTick);
  });
  Duration outage{};
  for (const uint32_t interval : sender->run_intervals()) {
    const Time time = std::chrono::floor<std::chrono::milliseconds>(interval * kRunInterval);
    if (overlaps_window(window, time, 1ms)) {
      const auto next = maxima.lower_bound(time);
      const Time arrival = next == maxima.end() ? *sender->run_intervals().rbegin() * kRunInterval
                                                : next->first + next->second;
      outage = std::max(outage, arrival - time - get_baseline_ticks(time) * kTick);
    }
  }
  return outage;
}

ExcessAnalysis::ExcessAnalysis(const proto::TrafficResults& results, const Baseline& baseline) {
  std::map<std::string, const proto::SenderRecord*> senders;
  for (const proto::SenderRecord& sender : results.senders()) {
    senders[sender.stream().SerializeAsString()] = &sender;
  }
  for (const proto::ReceiverRecord& receiver : results.receivers()) {
    const proto::StreamId& id = receiver.stream();
    streams_.push_back({&receiver, senders[id.SerializeAsString()],
                        compute_baseline_median(receiver.delays(), baseline.window),
                        compute_median_of_medians(receiver.delays(), baseline.window)});
    std::ranges::copy_if(baseline.additions, std::back_inserter(streams_.back().additions),
                         [&](const AddedPropagation& addition) {
                           return addition.path == id.path() &&
                                  addition.window.has_tenant(id.tenant());
                         });
  }
}

std::optional<ExcessDelay> ExcessAnalysis::compute_excess_delay(const Window& window) const {
  std::optional<uint32_t> max_ticks;
  SecondHistograms concerned(window.begin);
  SecondHistograms bystanders(window.begin);
  for (const Stream& stream : streams_) {
    const proto::ReceiverRecord& receiver = *stream.receiver;
    const bool is_concerned = window.has_tenant(receiver.stream().tenant());
    visit_bins(receiver.delays(), window, [&](Time time, uint32_t ticks, uint64_t count) {
      (is_concerned ? concerned : bystanders)
          .add_delay(time, subtract_saturating(ticks, stream.get_baseline_ticks(time)), count);
    });
    if (is_concerned) {
      visit_maxima(receiver.delays(), window, [&](Time time, uint32_t ticks) {
        max_ticks = std::max(max_ticks.value_or(0),
                             subtract_saturating(ticks, stream.get_baseline_ticks(time)));
      });
    }
  }
  if (!max_ticks) {
    return std::nullopt;
  }
  return ExcessDelay{convert_to_us(*max_ticks), concerned.get_worst_p99_us().value_or(0),
                     bystanders.get_worst_p99_us()};
}

std::optional<ExcessSummary> ExcessAnalysis::summarize_excess_delay(
    const std::vector<Window>& windows) const {
  ExcessSummary summary;
  std::vector<double> maxima;
  for (const Window& window : windows) {
    if (const std::optional<ExcessDelay> excess = compute_excess_delay(window)) {
      maxima.push_back(excess->max_us);
      summary.worst_second_p99_us =
          std::max(summary.worst_second_p99_us, excess->worst_second_p99_us);
      summary.bystander_worst_second_p99_us =
          std::max(summary.bystander_worst_second_p99_us, excess->bystander_worst_second_p99_us);
    }
  }
  if (maxima.empty()) {
    return std::nullopt;
  }
  std::ranges::sort(maxima);
  summary.max_median_us = (maxima[(maxima.size() - 1) / 2] + maxima[maxima.size() / 2]) / 2;
  summary.max_us = maxima.back();
  return summary;
}

Duration ExcessAnalysis::compute_outage(const Window& window) const {
  Duration outage{};
  for (const Stream& stream : streams_) {
    if (stream.sender != nullptr && window.has_tenant(stream.sender->stream().tenant())) {
      outage = std::max(outage, stream.compute_outage(window));
    }
  }
  return outage;
}

Time ExcessAnalysis::find_recovery_time(Time earliest) const {
  Time recovery_time = earliest;
  for (const Stream& stream : streams_) {
    const proto::DelayRecord& delays = stream.receiver->delays();
    const uint32_t usual_ticks = stream.interval_median_ticks;
    visit_medians(delays, earliest, [&](Time begin, uint32_t ticks) {
      const uint32_t added_ticks = stream.get_baseline_ticks(begin) - stream.median_ticks;
      if (ticks * kTick <= (usual_ticks + added_ticks) * kTick * 5 / 4 + 1ms) {
        return false;
      }
      recovery_time = std::max(recovery_time, begin + kHistogramInterval);
      return true;
    });
  }
  return recovery_time;
}

DelaySummary summarize_delay(const proto::TrafficResults& results,
                             const std::vector<Window>& windows) {
  DelayAccumulator accumulator;
  accumulate_delays(results, windows, [&](uint32_t tenant, Time time) {
    const Time middle = time + kHistogramInterval / 2;
    const bool is_selected = std::ranges::any_of(windows, [&](const Window& window) {
      return window.begin <= middle && middle < window.end && window.has_tenant(tenant);
    });
    return is_selected ? &accumulator : nullptr;
  });
  return accumulator.summarize_delays();
}

Duration find_max_delay(const proto::TrafficResults& results, const Window& window) {
  uint32_t max_ticks = 0;
  for (const proto::ReceiverRecord& receiver : results.receivers()) {
    if (window.has_tenant(receiver.stream().tenant())) {
      visit_maxima(receiver.delays(), window,
                   [&](Time /*time*/, uint32_t ticks) { max_ticks = std::max(max_ticks, ticks); });
    }
  }
  return max_ticks * kTick;
}

uint64_t count_delays_below(const proto::TrafficResults& results, Duration limit) {
  uint64_t total = 0;
  for (const proto::ReceiverRecord& receiver : results.receivers()) {
    visit_bins(receiver.delays(), kWholeRun, [&](Time /*time*/, uint32_t ticks, uint64_t count) {
      total += ticks * kTick < limit ? count : 0;
    });
  }
  return total;
}

std::vector<DelayPoint> compute_delay_series(const proto::TrafficResults& results,
                                             const Window& window, Duration step) {
  step = std::max<int64_t>(1, (step + kHistogramInterval - 1ns) / kHistogramInterval) *
         kHistogramInterval;
  std::map<Time, DelayAccumulator> accumulators;
  accumulate_delays(results, {window}, [&](uint32_t /*tenant*/, Time time) {
    return overlaps_window(window, time, kHistogramInterval) ? &accumulators[time - time % step]
                                                             : nullptr;
  });
  std::vector<DelayPoint> points;
  points.reserve(accumulators.size());
  for (const auto& [time, accumulator] : accumulators) {
    points.push_back({time, accumulator.summarize_delays()});
  }
  return points;
}

}  // namespace zinnia::traffic
