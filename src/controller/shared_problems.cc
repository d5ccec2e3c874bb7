#include "controller/shared_problems.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "store/etcd_json.h"

namespace zinnia {
namespace {

constexpr Duration kExchangeInterval = 1s;

// Backups and rebuilds omit the reserved keys.
std::string get_key_prefix() { return std::string(kv::kReservedPrefix) + "problems/"; }

}  // namespace

SharedProblems::SharedProblems(EventLoop& loop, kv::Store& store, std::string replica_name,
                               ProblemSource list_own_problems)
    : store_(store),
      replica_name_(std::move(replica_name)),
      list_own_problems_(std::move(list_own_problems)),
      timer_(loop) {
  exchange_problems();
}

std::vector<std::string> SharedProblems::list_problems(const std::string& name) const {
  const auto text = texts_by_replica_.find(name);
  if (text == texts_by_replica_.end()) {
    return {};
  }
  return absl::StrSplit(text->second, '\n', absl::SkipEmpty());
}

void SharedProblems::exchange_problems() {
  store_.read_prefix(get_key_prefix(), [this](const absl::StatusOr<kv::Snapshot>& snapshot) {
    if (snapshot.ok()) {
      handle_snapshot(*snapshot);
    }
    timer_.start(kExchangeInterval, [this] { exchange_problems(); });
  });
}

void SharedProblems::handle_snapshot(const kv::Snapshot& snapshot) {
  texts_by_replica_.clear();
  for (const kv::Entry& entry : snapshot.entries) {
    texts_by_replica_[entry.key.substr(get_key_prefix().size())] = entry.value;
  }
  if (const std::string text = absl::StrJoin(list_own_problems_(), "\n");
      text != texts_by_replica_[replica_name_]) {
    // The next exchange repeats a write that has failed.
    store_.commit_transaction(
        {.generation = snapshot.generation, .writes = {{get_key_prefix() + replica_name_, text}}},
        [](const kv::TransactionResult&) {});
  }
}

}  // namespace zinnia
