// The flow scan of a Pipeline. A cursor is the number of a table, and a slot in its low 32 bits.
#include <map>
#include <tuple>

#include "function/function.h"
#include "function/pipeline.h"
#include "state/raw_table.h"

namespace zinnia {
namespace {

// Every cursor has it, because release 0.2.1 misreads one without it. No slot has this bit.
constexpr uint64_t kFlowCursorIdFlag = uint64_t{1} << 31;

// It does not depend on the other functions. A cursor has only 16 bits for it, so tables may share
// a number, and are then scanned together.
uint16_t get_table_number(TableId id) { return id.function_id * 8 + id.index; }

}  // namespace

uint64_t Pipeline::read_flows(uint64_t cursor, size_t limit, Time clock,
                              google::protobuf::RepeatedPtrField<proto::Flow>& flows) const {
  cursor &= ~kFlowCursorIdFlag;
  std::map<uint64_t, std::vector<std::tuple<const Stage*, const Function*, const RawTable*>>>
      tables_by_number;
  for (const Stage& stage : stages_) {
    Function::TableOwners owners = {{stage.id, stage.function.get()}};
    stage.function->list_table_owners(owners);
    for (const auto& [id, owner] : owners) {
      for (uint8_t index = 0; index < kFirstAuxiliaryTableIndex; ++index) {
        const RawTable* table = store_.find_next_table({id, index});
        if (table == nullptr || table->get_id() >= TableId{id, kFirstAuxiliaryTableIndex}) {
          break;
        }
        index = table->get_id().index;
        tables_by_number[get_table_number(table->get_id())].emplace_back(&stage, owner, table);
      }
    }
  }
  // Outdated tables can hold the entries of buckets that have left since.
  const bool has_lost_state =
      store_.get_state_loss_count() != 0 || store_.get_state_loss_age(clock) != kNever;
  // A page lists its flows in the order of the functions.
  std::multimap<const Stage*, proto::Flow> page;
  uint64_t next_cursor = 0;
  size_t remaining = std::max<size_t>(limit, 1);
  for (auto group = tables_by_number.lower_bound(cursor >> 32); group != tables_by_number.end();
       ++group) {
    const auto& [number, tables] = *group;
    const Slot begin = number == cursor >> 32 ? static_cast<Slot>(cursor) : 0;
    if (remaining == 0) {
      next_cursor = number << 32 | kFlowCursorIdFlag;
      break;
    }
    const size_t share = std::max<size_t>(remaining / tables.size(), 1);
    Slot end = kNoSlot;
    for (const auto& [stage, owner, table] : tables) {
      end = std::min(end, table->scan_entries(begin, share, [](Slot, const uint8_t*) {}));
    }
    for (const auto& [stage, owner, table] : tables) {
      table->scan_entries(begin, share, [&](Slot slot, const uint8_t* entry) {
        remaining -= std::min<size_t>(remaining, 1);
        const Tick deadline = table->get_extended_deadline(entry);
        proto::Flow flow;
        if (slot < end && deadline > get_tick(clock) && !table->is_foreign(entry) &&
            !(has_lost_state && copier_.is_entry_foreign(table->get_id(), entry)) &&
            owner->describe_entry(table->get_id().index, entry, flow)) {
          flow.set_function(stage->name);
          flow.set_expires_in_s(
              std::chrono::duration<double>(get_tick_time(deadline) - clock).count());
          page.emplace(stage, std::move(flow));
        }
      });
    }
    if (end != kNoSlot) {
      next_cursor = number << 32 | kFlowCursorIdFlag | end;
      break;
    }
  }
  for (auto& [stage, flow] : page) {
    flows.Add(std::move(flow));
  }
  return next_cursor;
}

}  // namespace zinnia
