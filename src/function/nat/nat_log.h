#pragma once

#include "function/nat/nat_endpoint.h"
#include "function/sharding/table_owner.h"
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
        pages_(store, {function_id, kNatLogRecords}),
        origins_(store, {function_id, kNatLogOrigins}) {}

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

  // For a merge. Passes a bounded number of records to `emit`, each only once, and leaves them
  // readable. Returns true if none is left.
  bool take_records(uint32_t shard_index, TableOwner::ResidueSink emit);
  // Appends such a record. It counts toward the growth limit, but not toward `capacity`.
  void import_record(Bytes residue, const ImportTime& time, uint32_t capacity);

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

  // Of a record that a merge has moved here. Its Record::clock_ns is the time of that move.
  struct [[gnu::packed]] Origin {
    int64_t event_clock_ns;
    uint64_t sequence;
    uint32_t shard_index;
  };
  struct MergedRecord {
    Record record;
    Origin origin;
  };

  Range get_range(uint64_t key = 0) const;
  void write_record(const Record& record, uint32_t capacity);
  void erase_first_page(Range& range);

  uint64_t function_id_;
  uint32_t growth_limit_ = UINT32_MAX;
  // Key 0 has the log's range, and key 1 the end of the records that take_records() has passed.
  Table<uint64_t, Range> range_;
  Table<uint64_t, Page> pages_;
  // By position.
  Table<uint64_t, Origin> origins_;
};

}  // namespace zinnia
