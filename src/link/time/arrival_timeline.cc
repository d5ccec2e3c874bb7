#include "link/time/arrival_timeline.h"

namespace zinnia {
namespace {

constexpr Duration kResolution = 1ms;
// A notice of this many ranges fits every datagram.
constexpr size_t kMaxRangeCount = 32;

// A notice is the offset at which it begins, and one of these for each range.
struct EncodedMark {
  uint32_t size;
  uint32_t max_age_us;
  uint32_t min_age_us;
};

uint32_t encode_age(Duration age) { return std::clamp<int64_t>(age / 1us, 0, UINT32_MAX); }

Duration get_union_length(const TimeInterval& left, const TimeInterval& right) {
  const TimeInterval both = left.make_union(right);
  return both.latest == kNever ? kNever : both.get_length();
}

}  // namespace

void ArrivalTimeline::append_range(uint64_t end, const TimeInterval& arrival) {
  if (end <= end_) {
    return;
  }
  end_ = end;
  if (!marks_.empty() && get_union_length(marks_.back().arrival, arrival) <= kResolution) {
    marks_.back() = {end, marks_.back().arrival.make_union(arrival)};
    return;
  }
  if (marks_.size() == kMaxRangeCount) {
    merge_closest_ranges();
  }
  marks_.push_back({end, arrival});
}

void ArrivalTimeline::merge_closest_ranges() {
  std::pair<Duration, size_t> closest(kNever, 1);
  for (size_t index = 1; index < marks_.size(); ++index) {
    closest = std::min(closest,
                       {get_union_length(marks_[index - 1].arrival, marks_[index].arrival), index});
  }
  Mark* second = &marks_[closest.second];
  second->arrival = second->arrival.make_union(second[-1].arrival);
  std::move(second, marks_.end(), second - 1);
  marks_.pop_back();
}

ArrivalTimeline::Mark ArrivalTimeline::find_range(uint64_t offset) const {
  const Mark* mark = std::ranges::upper_bound(marks_, offset, {}, &Mark::end);
  return mark == marks_.end() ? Mark{UINT64_MAX, kUnknown} : *mark;
}

void ArrivalTimeline::write_notice(uint64_t begin, Time now, ByteVector& notice) const {
  append_object(notice, begin);
  for (const auto& [end, arrival] : marks_) {
    if (end > begin) {
      const auto size = static_cast<uint32_t>(std::min<uint64_t>(end - begin, UINT32_MAX));
      begin += size;
      append_object(notice, EncodedMark{size, encode_age(now - arrival.earliest),
                                        encode_age(now - arrival.latest)});
    }
  }
}

void ArrivalTimeline::apply_notice(Bytes notice, const TimeInterval& send_time) {
  ByteReader reader(notice);
  const auto begin = reader.read_object<uint64_t>();
  const TimeInterval preceding_arrival = find_range(begin - 1).arrival;
  while (!marks_.empty() && marks_.back().end >= begin) {
    marks_.pop_back();
  }
  end_ = 0;
  append_range(begin, preceding_arrival);
  while (reader.get_remaining().size() >= sizeof(EncodedMark)) {
    const auto [size, max_age_us, min_age_us] = reader.read_object<EncodedMark>();
    append_range(end_ + size, {send_time.earliest - std::max(max_age_us, min_age_us) * 1us,
                               send_time.latest - min_age_us * 1us});
  }
}

}  // namespace zinnia
