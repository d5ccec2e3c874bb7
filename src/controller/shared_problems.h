#pragma once

#include <map>

#include "store/store.h"
#include "transport/event_loop.h"

namespace zinnia {

// Exchanges the status problems that only one controller can see, through the store.
class SharedProblems {
 public:
  using ProblemSource = std::function<std::vector<std::string>()>;

  SharedProblems(EventLoop& loop, kv::Store& store, std::string replica_name,
                 ProblemSource list_own_problems);

  // What the replica `name` had published at the last exchange.
  std::vector<std::string> list_problems(const std::string& name) const;

 private:
  void exchange_problems();
  void handle_snapshot(const kv::Snapshot& snapshot);

  kv::Store& store_;
  std::string replica_name_;
  ProblemSource list_own_problems_;
  Timer timer_;
  // One problem per line.
  std::map<std::string, std::string> texts_by_replica_;
};

}  // namespace zinnia
