#pragma once

#include <any>
#include <map>
#include <optional>
#include <span>

#include "base/working_set.h"
#include "function/packet_batch.h"
#include "function/port_ledger.h"
#include "function/sharding/table_owner.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

class Shard;
class SharedValues;

// By an ID that is the same in every configuration.
using IdleTimeouts = std::map<uint64_t, Duration>;

// Each timeout's ID is its index.
inline IdleTimeouts index_timeouts(std::span<const Duration> timeouts) {
  IdleTimeouts result;
  for (const Duration timeout : timeouts) {
    result.emplace(result.size(), timeout);
  }
  return result;
}

// A network function. Everything that can affect a later packet lives in its Tables, which it opens
// in its constructor under its own ID; the members of the object are not replicated.
class Function : public TableOwner {
 public:
  // Runs on every replica, with a valid `spec`, before the first batch and after each change of the
  // vswitch's configuration. It must not write entries.
  virtual void configure(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) = 0;

  // Precedes each configure(), with what compile_config() has derived from `spec` on another
  // thread. Work that grows with `spec` belongs there. `compiled` is valid until the next call
  // returns.
  virtual void use_compiled(const std::any& /*compiled*/) {}

  // If an update removes this function and adds one of its kind, as a rename does, every replica
  // passes the result of the first to the second, before its configure(). Neither writes entries.
  virtual std::any save_for_successor() const { return {}; }
  virtual void inherit_from_predecessor(const std::any& /*saved*/) {}

  // Follows each configure() and each Pipeline::set_port_ledger(). `ledger` outlives the function.
  virtual void use_port_ledger(const PortLedger& /*ledger*/) {}
  // Null if the function has no claim, or has not determined it since that call.
  virtual const proto::PortClaim* find_port_claim() const { return nullptr; }

  // Follows configure(). Appends the parts that keep tables under IDs of their own. They get no
  // packets, and are valid until the next configure().
  using TableOwners = std::vector<std::pair<uint64_t, Function*>>;
  virtual void list_table_owners(TableOwners& /*owners*/) {}

  // For a trace. From now on, the function may append what it does with each packet to `notes`.
  virtual void record_notes(std::vector<std::string>* /*notes*/) {}

  // A function may return false only if it changes no byte of a packet that it receives.
  virtual bool edits_frames() const { return true; }
  // A function may return true only if it calls PacketBatch::report_edit() for each change of a
  // packet. That shrinks the log, and saves comparing every frame with a copy.
  virtual bool reports_edits() const { return !edits_frames(); }

  // Forwards every packet that it does not drop or consume.
  virtual void process_batch(PacketBatch& batch) = 0;

  // Adds what a batch of established flows reads, and returns true. Otherwise the beginning of the
  // object and all its tables are prefetched.
  virtual bool list_hot_memory(WorkingSet& /*set*/) const { return false; }

  // Runs with an empty batch once the clock reaches get_next_timer(), to originate packets.
  virtual void run_timer(PacketBatch& /*batch*/) {}
  virtual Time get_next_timer() const { return kNever; }

  // The configured idle timeouts. If one rises, so does the lifetime of each entry for which
  // find_timeout_id() returns its ID.
  virtual IdleTimeouts list_timeouts() const { return {}; }
  virtual std::optional<uint64_t> find_timeout_id(uint8_t /*table_index*/,
                                                  const uint8_t* /*entry*/) const {
    return std::nullopt;
  }

  // Precedes each configure(). `shard` is valid until the next call, or null in a whole vswitch.
  virtual void use_shard(Shard* /*shard*/) {}
  // Runs on a shard's primary before its first batch, and soon after each batch or timer. Publishes
  // the function's shared values, and reads those of the other shards. It must not write entries.
  virtual void share_values(SharedValues& /*values*/, Time /*clock*/) {}
  // Whether find_bucket_address() can return an address.
  virtual bool has_bucket_addresses() const { return false; }
  // `view` comes from `side`, and has the addresses that it has on the function's outside. Returns
  // the IPv4 address whose bucket has the packet's entries, if senders steer it by another.
  virtual std::optional<uint32_t> find_bucket_address(const PacketView& /*view*/,
                                                      Side /*side*/) const {
    return std::nullopt;
  }

  // The same for the inside end of a flow there.
  virtual std::optional<uint32_t> find_bucket_address(uint32_t /*address*/, uint16_t /*port*/,
                                                      uint8_t /*protocol*/) const {
    return std::nullopt;
  }
  // Runs on every replica after this shard has gained or lost buckets. It must not write entries.
  virtual void handle_cut_over() {}

  // Fills in `flow` from an entry of the function's table `table_index`. Returns false if the entry
  // is not a flow.
  virtual bool describe_entry(uint8_t table_index, const uint8_t* entry,
                              proto::Flow& flow) const = 0;
  virtual void read_statistics(proto::FunctionStatistics& statistics) const = 0;
};

}  // namespace zinnia
