#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/drop_counters.h"
#include "function/batch_time.h"
#include "function/compiled_config.h"
#include "function/port_ledger.h"
#include "function/sharding/entry_copier.h"
#include "function/timeout_raises.h"
#include "packet/frame_edit.h"
#include "zinnia/inspection.pb.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

struct ChainScratch;
class Function;
class FunctionChain;
class NatLog;

inline constexpr size_t kMaxBatchSize = 256;

struct PipelineOutput {
  Bytes frame;
  // Index into VSwitchConfig.ports. In a shard, the next index is the *sibling port*, whose inputs
  // and outputs are the records of shard/sibling_record.h.
  uint32_t port;
};

// The functions of one vswitch. It exists on every replica; only the primary calls process_frames()
// and run_timers(). `clock` is always the vswitch's own clock.
class Pipeline {
 public:
  using Output = PipelineOutput;

  // Pipelines of one thread may share a `scratch`. A call of one then ends the validity of the
  // others' results.
  static std::shared_ptr<ChainScratch> create_scratch();
  Pipeline(StateStore& store, DropCounters& drops,
           std::shared_ptr<ChainScratch> scratch = create_scratch());
  Pipeline(const Pipeline&) = delete;
  Pipeline& operator=(const Pipeline&) = delete;
  ~Pipeline();

  // Every replica calls this at the same log position. It creates and drops tables and writes no
  // entries.
  void install_config(ConfigPointer compiled);
  // Compiles and installs `config`. On error the previous configuration stays.
  absl::Status apply_config(const proto::VSwitchConfig& config);

  // Replaces everything but the tables, after a call that did not finish. `config` is the current
  // configuration.
  void recreate_functions(DropCounters& drops);

  // For each change of the quarantines, and whenever this replica becomes the primary.
  void set_port_ledger(PortLedger ledger);
  // For the primary.
  void add_port_claims(google::protobuf::RepeatedPtrField<proto::PortClaim>& claims) const;

  // Null unless the configuration is that of a shard.
  const Shard* get_shard() const { return shard_.get(); }
  // For a shard. See Shard. Every replica calls this at the same log position.
  void set_bucket_owners(std::string_view owners);
  // For a shard. Calls Function::share_values(), and returns SharedValues::take_report().
  ByteVector share_values(Time clock, bool is_complete);
  // Whether the next such call may have a report even if no batch or timer precedes it.
  bool has_changing_values() const;

  // For a shard.
  EntryCopier& get_copier() { return copier_; }

  // Processes at most kMaxBatchSize frames that arrived on `port`, and may edit them in place. The
  // result is in order, and valid until the next call while `frames` are.
  std::span<const Output> process_frames(uint32_t port, std::span<const MutableBytes> frames,
                                         const BatchTime& time);

  // The frame count up to which the outputs of one call stay far below the size limit of the log.
  size_t get_batch_limit() const;

  bool has_program() const { return has_program_; }

  // The first half of process_frames(). Returns a port if the outputs are exactly `frames` and all
  // leave there, in which case collect_outputs() need not follow.
  std::optional<uint32_t> run_functions(uint32_t port, std::span<const MutableBytes> frames,
                                        const BatchTime& time);
  std::span<const Output> collect_outputs();

  // See Reassembler::take_fragments().
  std::vector<ByteVector> take_fragments(uint32_t port, Slot& cursor);
  // See Reassembler::abandon_datagrams().
  void abandon_datagrams(uint32_t port, Time clock);
  size_t count_partial_datagrams() const;

  // False if process_frames() leaves every frame as it was.
  bool edits_frames() const;
  // One element for each frame of the latest call, or none if a function does not report its edits.
  std::span<const FrameEdit> get_reported_edits() const;

  // Runs a bounded step of expiry and of the functions' timers.
  std::span<const Output> run_timers(const BatchTime& time);
  // Whether run_timers() would look for expired entries if the watermark were `clock`.
  bool is_expiry_due(Time clock) const;
  // Returns a time not before `time.clock`, or kNever.
  Time get_next_timer(const BatchTime& time) const;

  // Appends at most `limit` flows, possibly none, starting at `cursor` (0 at first). Returns the
  // next cursor, or 0 at the end.
  uint64_t read_flows(uint64_t cursor, size_t limit, Time clock,
                      google::protobuf::RepeatedPtrField<proto::Flow>& flows) const;
  // Returns the mapping log of the NAT `name`, or of the only NAT if `name` is empty. Null if there
  // is no such NAT.
  const NatLog* find_mapping_log(const std::string& name) const;
  void read_statistics(
      google::protobuf::RepeatedPtrField<proto::FunctionStatistics>& statistics) const;

  // Runs a second instance of the functions on an overlay of the tables, so nothing changes.
  // Fills in the stages, outputs and drops of `hop`.
  absl::Status trace_frame(const proto::TraceQuery& query, Time clock, proto::TraceHop& hop) const;

  // See Function::record_notes().
  void record_notes(std::vector<std::string>* notes);

  void list_hot_memory(WorkingSet& set) const;

 private:
  struct Stage {
    uint64_t id;
    std::string name;
    proto::FunctionSpec::KindCase kind;
    std::unique_ptr<Function> function;
  };

  StateStore& store_;
  std::shared_ptr<ChainScratch> scratch_;
  // The functions refer to its parts.
  ConfigPointer config_ = std::make_shared<CompiledConfig>();
  std::vector<Stage> stages_;
  std::unique_ptr<FunctionChain> chain_;
  // By how much a router's smallest MTU can multiply the fragments of a batch, or a program's
  // budget its time.
  uint32_t batch_divisor_ = 1;
  bool has_program_ = false;
  std::unique_ptr<Shard> shard_;
  TimeoutRaises timeout_raises_{store_};
  EntryCopier copier_{store_, timeout_raises_};
  PortLedger port_ledger_;
};

}  // namespace zinnia
