#pragma once

#include <any>

#include "function/packet_batch.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

// A network function. Everything that can affect a later packet lives in its Tables, which it opens
// in its constructor under its own ID; the members of the object are not replicated.
class Function {
 public:
  virtual ~Function() = default;

  // Runs on every replica, with a valid `spec`, before the first batch and after each change of the
  // vswitch's configuration. It must not write entries.
  virtual void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) = 0;

  // Precedes each configure(), with what compile_config() has derived from `spec` on another
  // thread. Work that grows with `spec` belongs there. `compiled` is valid until the next call
  // returns.
  virtual void use_compiled(const std::any& /*compiled*/) {}

  // A function may return false only if it changes no byte of a packet that it receives.
  virtual bool edits_frames() const { return true; }
  // A function may return true only if it calls PacketBatch::report_edit() for each change of a
  // packet. That shrinks the log, and saves comparing every frame with a copy.
  virtual bool reports_edits() const { return !edits_frames(); }

  // Forwards every packet that it does not drop or consume.
  virtual void process_batch(PacketBatch& batch) = 0;

  // Runs with an empty batch once the clock reaches get_next_timer(), to originate packets.
  virtual void run_timer(PacketBatch& /*batch*/) {}
  virtual Time get_next_timer() const { return kNever; }

  // Fills in `flow` from an entry of the function's table `table_index`. Returns false if the entry
  // is not a flow.
  virtual bool describe_entry(uint8_t table_index, const uint8_t* entry,
                              proto::Flow& flow) const = 0;
  virtual void read_statistics(proto::FunctionStatistics& statistics) const = 0;
};

}  // namespace zinnia
