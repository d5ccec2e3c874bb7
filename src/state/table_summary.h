#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace zinnia {

class RawTable;

// What each turn needs to know of all tables of a store. With it, a turn that changes no entry
// reads only the tables of its lookups.
struct TableSummary {
  void record_change() {
    may_have_changes = true;
    next_expiry.reset();
  }

  // False if no table has a change that write_changes() would take.
  bool may_have_changes = false;
  // The earliest RawTable::get_next_expiry() for any watermark. It is unset while a table has
  // changes, and whatever else affects it resets it.
  std::optional<Time> next_expiry;
  // The tables that have had an entry, which most tables of a vswitch never do.
  std::vector<RawTable*> used_tables;
};

}  // namespace zinnia
