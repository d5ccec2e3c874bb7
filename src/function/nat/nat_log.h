#pragma once

#include "function/nat/nat_endpoint.h"
#include "state/table.h"
#include "zinnia/function.pb.h"

namespace zinnia {

// The most recent starts and ends of dynamic mappings, without destinations (RFC 6888 REQ-12). The
// records are replicated entries, so each is committed together with its mapping and moves with it.
class NatLog {
 public:
  enum class Event : uint32_t { kCreated, kReleased };

  // With a record's share of its entry and of the index.
  static constexpr uint64_t kBytesPerRecord = 32;

  NatLog(StateStore& store, uint64_t function_id)
      : function_id_(function_id),
        range_(store, {function_id, kNatLogRange}),
        pages_(store, {function_id, kNatLogRecords}) {}

  uint64_t get_function_id() const { return function_id_; }

  // The log does not grow beyond `count` records. A longer log keeps its length.
  void set_growth_limit(uint32_t count) { growth_limit_ = count; }

  // Discards the oldest records if more than `capacity` remain without them.
  void append_record(Event event, NatEndpoint inside, NatEndpoint outside, Time clock,
                     uint32_t capacity);

  // Fills `page` with at most `limit` records from `first_sequence` on, or from the oldest one.
  // The log appears to end before the records from `end_clock` on.
  void read_records(uint64_t first_sequence, size_t limit, Time clock, proto::MappingLogPage& page,
                    Time end_clock = kNever) const;

 private:
  // Several records share an entry, so that most appends change no index.
  static constexpr uint64_t kRecordsPerPage = 8;

  struct [[gnu::packed]] Record {
    uint64_t inside_bits;
    uint64_t outside_bits;
    int64_t clock_ns;
    Event event;
  };
  struct Page {
    std::array<Record, kRecordsPerPage> records;
    uint32_t reserved;
  };
  // Positions count records from 0; a record's sequence number is its position plus 1.
  struct [[gnu::packed]] Range {
    uint64_t first_page;
    uint64_t end_position;
    uint32_t reserved;
  };

  uint64_t function_id_;
  uint32_t growth_limit_ = UINT32_MAX;
  // One entry, with key 0.
  Table<uint64_t, Range> range_;
  Table<uint64_t, Page> pages_;
};

}  // namespace zinnia
