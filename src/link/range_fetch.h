#pragma once

// Copies parts of a link's stream between switches, beside the link itself. A new primary uses it
// to get its predecessor's outputs, and the input from which it can rebuild them.

#include <map>

#include "base/failover_timeouts.h"
#include "link/slice_context.h"
#include "stream/sparse_queue.h"
#include "stream/stream_sender.h"

namespace zinnia {

class RangeClient;

// What a holder may supply: the bytes of `queue` below `limit`, which are committed.
struct RangeSource {
  std::shared_ptr<const SparseQueue> queue;
  uint64_t limit = 0;
  // Zero if the holes of `queue` will not be filled. Otherwise the length of the chain of holders,
  // from this one on, of which each waits for the next. In a cycle it grows without limit.
  uint64_t wait_hop_count = 0;

  // Returns the first part of `range` that the holder has, which may be empty.
  ByteRange find_range(ByteRange range) const;
};

// One slice's transfers on one switch.
class RangeFetches {
 public:
  explicit RangeFetches(SliceContext& slice);

  void handle_request(const RangeHeader& request, const RangeSource& source, Address requester);
  void handle_ack(const RangeHeader& header, const Ack& ack, Address requester, Time now);
  void handle_segment(const RangeHeader& header, const Segment& segment, Time now);

 private:
  friend class RangeClient;

  struct Server {
    RangeHeader header;
    std::shared_ptr<const SparseQueue> queue;
    std::unique_ptr<StreamSender> stream;

    bool is_finished() const;
  };

  Time transmit(Time now);

  SliceContext& slice_;
  std::map<std::pair<Address, LinkStreamId>, Server> servers_;
  // By the ID of their latest request.
  std::map<uint64_t, RangeClient*> clients_;
  uint64_t last_request_id_ = 0;
  Task task_;
};

// Fills the holes of a queue from one holder. It asks again for as long as it is run.
class RangeClient {
 public:
  // `task` is woken when run() has work. `prefix` tells another replica of the requester's vswitch
  // how much of its log is valid, and is empty for a neighbor.
  RangeClient(RangeFetches& transfers, std::shared_ptr<SparseQueue> queue, const LogPrefix& prefix,
              Task& task);
  RangeClient(const RangeClient&) = delete;
  RangeClient& operator=(const RangeClient&) = delete;
  ~RangeClient();

  // A receiver waits for the holes above the record boundary `offset`, so they are fetched first.
  // A holder that must rebuild them does that first too. Zero means that no receiver waits.
  void set_urgent_offset(uint64_t offset);
  // Returns the next deadline.
  Time run(const LinkStreamId& stream, Address holder, Time now);

  // The holder's latest answer is that it has nothing more of the holes, and expects nothing.
  bool is_exhausted() const { return is_exhausted_; }
  // RangeSource::wait_hop_count in the latest complete pass, or zero.
  uint64_t get_wait_hop_count() const { return wait_hop_count_; }

  // Returns true once after run() has stored records.
  bool take_progress() { return std::exchange(has_progress_, false); }

 private:
  friend class RangeFetches;

  struct Download {
    Download(PageAllocator& allocator, ByteRange range)
        : end(range.end), queue(allocator, range.begin), stream(queue, range.end - range.begin) {}

    uint64_t end;
    ByteQueue queue;
    StreamReceiver stream;
  };

  void handle_segment(const RangeHeader& header, const Segment& segment, Time now);
  void store_records(Time now);
  void finish_pass(Time now);
  bool select_range(const LinkStreamId& stream, Time now);

  RangeFetches& transfers_;
  std::shared_ptr<SparseQueue> queue_;
  LogPrefix prefix_;
  Task& task_;
  Address holder_;
  RangeHeader request_{};
  std::unique_ptr<Download> download_;
  // The holder has been asked for everything below this offset.
  uint64_t next_offset_ = 0;
  uint64_t urgent_offset_ = 0;
  // The last urgent offset to which a pass skipped.
  uint64_t skip_offset_ = 0;
  RetryTimer retry_;
  // Spaces the passes over the holes.
  RetryTimer pass_retry_;
  // The highest in an answer since `next_offset_` was last zero.
  uint64_t pass_hop_count_ = 0;
  uint64_t wait_hop_count_ = 0;
  bool is_exhausted_ = false;
  bool has_progress_ = false;
};

}  // namespace zinnia
