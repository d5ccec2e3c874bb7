#pragma once

#include <map>
#include <string>
#include <vector>

#include "reconciler/interface.h"

namespace zinnia::testing {

// A store with etcd's compare-and-swap and watch semantics.
class FakeStore {
 public:
  bool commit_transaction(const StateTransaction& transaction);
  std::vector<StateEvent> read_snapshot() const;

  int64_t revision = 1;
  uint32_t generation = 0;
  uint32_t lossless_rebuild_count = 1;
  std::map<std::string, StateEvent> entries;
  std::vector<StateEvent> log;
};

inline bool FakeStore::commit_transaction(const StateTransaction& transaction) {
  for (const auto& [key, mod_revision] : transaction.comparisons) {
    if ((entries.contains(key) ? entries.at(key).mod_revision : 0) != mod_revision) {
      return false;
    }
  }
  ++revision;
  for (const auto& [key, value] : transaction.writes) {
    log.push_back({key, value, revision});
    if (value) {
      entries[key] = log.back();
    } else {
      entries.erase(key);
    }
  }
  return true;
}

inline std::vector<StateEvent> FakeStore::read_snapshot() const {
  std::vector<StateEvent> snapshot;
  snapshot.reserve(entries.size());
  for (const auto& [key, entry] : entries) {
    snapshot.push_back(entry);
  }
  return snapshot;
}

}  // namespace zinnia::testing
