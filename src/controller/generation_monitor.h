#pragma once

#include "store/store.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// A restore takes its generation from one replica's clock, which may be behind the clock of an
// earlier restore. The switches would then ignore the store, so this raises it above theirs.
// A store that has already confirmed or created a vswitch keeps its generation: a higher one then
// belongs to its successor.
//
// A rebuild from disks that are all old repeats a generation, and is corrected in the same way. A
// switch's Registration shows that at any time. A gateway that has just restarted in place has
// none, and must report the generation before the store has confirmed a vswitch. Its reports of
// attachments count only while the store has confirmed no attachment either.
class GenerationMonitor {
 public:
  explicit GenerationMonitor(kv::Store& store) : store_(store) {}

  void handle_reload(kv::Generation generation, uint32_t lossless_rebuild_count);
  // Each switch reports once a second, which also repeats a failed transaction.
  void handle_report(const proto::SwitchMessage& report);
  // `registration` contradicts the MetaRecord at `meta_revision` of `generation`.
  void handle_outdated_meta(kv::Generation generation, kv::Revision meta_revision,
                            const proto::Registration& registration);

 private:
  void raise_generation(kv::Generation current, kv::Generation reported,
                        std::vector<kv::Condition> conditions);
  // Whether the switches report a generation that a lossless rebuild of this store could have had.
  bool may_repeat_generation() const;
  bool is_behind_earlier_restore() const;
  // Does nothing unless the reports call for a comparison with the records.
  void read_records();
  void handle_records(const kv::Snapshot& snapshot);

  kv::Store& store_;
  // Zero unless the store's generation may still be raised.
  kv::Generation generation_ = 0;
  // The generation of the last restore or lossy rebuild; zero if there was none.
  kv::Generation first_generation_ = 0;
  // True until a read has shown that this store may have issued what the switches report.
  bool is_repetition_possible_ = false;
  bool has_confirmed_attachment_ = false;
  kv::Generation reported_generation_ = 0;
  // The first endpoint that was reported with `reported_generation_`.
  uint64_t reported_endpoint_id_ = 0;
  bool is_reported_by_vswitch_ = false;
  bool is_transaction_pending_ = false;
};

}  // namespace zinnia
