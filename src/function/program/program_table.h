#pragma once

#include "function/function.h"
#include "function/program/loaded_program.h"
#include "state/raw_table.h"
#include "state/state_store.h"

namespace zinnia {

// One map of a program. Its entries are stored under an ID of their own, as if it were a function
// without packets. An update can therefore keep, add and drop single maps, and no replica ever
// reads an entry in another layout.
class ProgramTable final : public Function {
 public:
  // The key, a bucket, the value and the deadline, with padding.
  static constexpr size_t kMaxStoredKeySize = bpf::kMaxKeySize + 8;
  static constexpr size_t kMaxEntrySize = kMaxStoredKeySize + bpf::kMaxValueSize + 8;
  static constexpr std::array<uint8_t, kMaxEntrySize> kZeroEntry{};

  // `settings` outlives this object.
  ProgramTable(StateStore& store, uint64_t id, const ProgramTableSettings& settings);

  uint64_t get_id() const { return id_; }
  const ProgramTableSettings& get_settings() const { return settings_; }
  // Null for a constant table.
  RawTable* get_storage() const { return storage_; }
  // As the program declares them.
  uint32_t get_key_size() const { return key_size_; }
  uint32_t get_value_size() const { return value_size_; }
  uint32_t get_max_entry_count() const { return max_entry_count_; }
  // Every index of an array exists, but is stored only once its value is not zero.
  bool is_array() const { return is_array_; }
  // False for a small array, so that a program can count even at the limits of its slice.
  bool has_limited_entries() const { return !is_array_ || max_entry_count_ > kMaxSmallArraySize; }

  void begin_batch(Time clock) {
    if (settings_.idle_timeout != Duration{}) {
      deadlines_ = DeadlineRange(clock, settings_.idle_timeout);
      new_deadline_ = deadlines_.get_latest();
    }
  }
  Tick get_new_deadline() const { return new_deadline_; }
  bool needs_refresh(Tick deadline) const {
    return new_deadline_ != kNoDeadline && !deadlines_.contains(deadline);
  }

  // Writes the stored form of the program's `key`, for a packet of `bucket`.
  void encode_key(const uint8_t* key, Bucket bucket, uint8_t* output) const {
    uint32_t offset = 0;
    for (; offset + 8 <= key_size_; offset += 8) {
      store(output + offset, load<uint64_t>(key + offset));
    }
    if (offset < storage_->get_key_size()) {
      uint64_t word = has_buckets_ ? bucket : 0;
      for (uint32_t index = key_size_; index-- > offset;) {
        word = word << 8 | key[index];
      }
      store(output + offset, word);
    }
  }

  void configure(const proto::FunctionSpec& /*spec*/,
                 const proto::VSwitchConfig& /*config*/) override {}
  void process_batch(PacketBatch& /*batch*/) override {}
  IdleTimeouts list_timeouts() const override;
  std::optional<uint64_t> find_timeout_id(uint8_t /*table_index*/,
                                          const uint8_t* /*entry*/) const override {
    return 0;
  }
  EntryScope get_entry_scope(uint8_t /*table_index*/, const uint8_t* entry,
                             const EntrySteering& /*steering*/) const override {
    return has_buckets_ ? EntryScope{entry[key_size_]} : kShardScope;
  }
  // A merge adds the counters of one shard to those of the other.
  Slot take_unsharded_state(Slot cursor, ResidueSink emit) override;
  void add_residue(Bytes record, const ImportTime& time) override;
  bool describe_entry(uint8_t table_index, const uint8_t* entry, proto::Flow& flow) const override;
  // Adds to `statistics`, which is that of the program.
  void read_statistics(proto::FunctionStatistics& statistics) const override;
  // Adds the unsigned fields among the first `field_count` of a per-CPU array, and lowers that
  // number.
  void read_counters(size_t& field_count, proto::FunctionStatistics& statistics) const;

 private:
  static constexpr uint32_t kMaxSmallArraySize = 256;

  bool has_counters() const {
    return storage_ != nullptr &&
           settings_.declaration.kind() == bpf::TableDeclaration::KIND_COUNTERS;
  }
  Bytes get_value(const uint8_t* entry) const {
    return {entry + storage_->get_key_size(), value_size_};
  }

  uint64_t id_;
  const ProgramTableSettings& settings_;
  RawTable* storage_ = nullptr;
  uint32_t key_size_;
  uint32_t value_size_;
  uint32_t max_entry_count_;
  bool is_array_;
  bool has_buckets_ = false;
  DeadlineRange deadlines_;
  Tick new_deadline_ = kNoDeadline;
};

}  // namespace zinnia
