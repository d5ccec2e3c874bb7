#include "cli/flow_paths.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>

namespace zinnia::cli {
namespace {

// The connected components of a slice without its stateful vswitches.
class Segments {
 public:
  explicit Segments(const proto::SliceSpec& spec) {
    for (const proto::VSwitchSpec& vswitch : spec.vswitches()) {
      if (std::ranges::none_of(vswitch.functions(), is_stateful_function)) {
        stateless_names_.insert(vswitch.name());
      }
    }
    for (const proto::LinkSpec& link : spec.links()) {
      const std::string root = find_root(add_end(link.from()));
      parents_[find_root(add_end(link.to()))] = root;
    }
  }

  // The linked attachments, and the linked ports of the stateful vswitches.
  const std::set<std::string>& get_ends() const { return ends_; }

  // Equal for the ends of one segment.
  std::string find_root(std::string node) const {
    while (parents_.at(node) != node) {
      node = parents_.at(node);
    }
    return node;
  }

 private:
  // Returns the node of `end`. All ports of a stateless vswitch are one node.
  std::string add_end(const std::string& end) {
    const std::string endpoint = end.substr(0, end.find('.'));
    const std::string& node =
        stateless_names_.contains(endpoint) ? endpoint : *ends_.insert(end).first;
    parents_.try_emplace(node, node);
    return node;
  }

  std::set<std::string> stateless_names_;
  std::set<std::string> ends_;
  std::map<std::string, std::string> parents_;
};

}  // namespace

bool changes_flow_paths(const proto::SliceSpec& current, const proto::SliceSpec& planned) {
  const Segments current_segments(current);
  const Segments planned_segments(planned);
  // Both are by the roots of the current segments.
  std::map<std::string, std::set<std::string>> planned_roots;
  std::set<std::string> stateful_roots;
  for (const std::string& end : current_segments.get_ends()) {
    if (planned_segments.get_ends().contains(end)) {
      const std::string root = current_segments.find_root(end);
      planned_roots[root].insert(planned_segments.find_root(end));
      if (end.find('.') != std::string::npos) {
        stateful_roots.insert(root);
      }
    }
  }
  return std::ranges::any_of(
      stateful_roots, [&](const std::string& root) { return planned_roots[root].size() > 1; });
}

}  // namespace zinnia::cli
