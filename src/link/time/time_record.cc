#include "link/time/time_record.h"

#include <bit>

namespace zinnia {
namespace {

constexpr int kTimeBits = 48;
constexpr int kMantissaBits = 19;
constexpr int kDistanceBits = 24;

struct [[gnu::packed]] TimeRecordBody {
  ControlRecordType type;
  // The low bits.
  uint64_t latest_us : kTimeBits;
  // Both count back from `latest_us`.
  uint64_t earliest_distance : kDistanceBits;
  uint64_t watermark_distance : kDistanceBits;
};
static_assert(kRecordHeaderSize + sizeof(TimeRecordBody) == sizeof(EncodedTimeRecord));

// Microseconds as an exponent and a mantissa, rounded up.
uint64_t encode_distance(Duration distance) {
  const auto count = static_cast<uint64_t>(std::clamp<int64_t>(
      std::chrono::ceil<std::chrono::microseconds>(distance).count(), 0, int64_t{1} << kTimeBits));
  // One spare bit takes the carry of the rounding.
  const uint64_t exponent = std::bit_width(count >> (kMantissaBits - 1));
  return exponent << kMantissaBits | (count + (uint64_t{1} << exponent) - 1) >> exponent;
}

Duration decode_distance(uint64_t bits) {
  return std::chrono::microseconds(bits % (1U << kMantissaBits) << (bits >> kMantissaBits));
}

}  // namespace

EncodedTimeRecord encode_time_record(const TimeRecord& record) {
  const auto latest = std::chrono::ceil<std::chrono::microseconds>(record.arrival.latest);
  EncodedTimeRecord bytes;
  store_be32(bytes.data(), sizeof(TimeRecordBody));
  store(&bytes[kRecordHeaderSize],
        TimeRecordBody{ControlRecordType::kTime, static_cast<uint64_t>(latest.count()),
                       encode_distance(latest - record.arrival.earliest),
                       encode_distance(latest - record.watermark)});
  return bytes;
}

std::optional<TimeRecord> parse_time_record(Bytes body, Time clock) {
  if (body.size() != sizeof(TimeRecordBody) ||
      body[0] != static_cast<uint8_t>(ControlRecordType::kTime)) {
    return std::nullopt;
  }
  const auto fields = load<TimeRecordBody>(body.data());
  const int64_t clock_us = clock / 1us;
  const uint64_t difference = uint64_t{fields.latest_us} - static_cast<uint64_t>(clock_us);
  const Time latest =
      (clock_us + (static_cast<int64_t>(difference << (64 - kTimeBits)) >> (64 - kTimeBits))) * 1us;
  return TimeRecord{{latest - decode_distance(fields.earliest_distance), latest},
                    latest - decode_distance(fields.watermark_distance)};
}

}  // namespace zinnia
