#include "lab/slice_path.h"

#include <map>

namespace zinnia::lab {

std::vector<std::string> list_path_vswitches(const proto::SliceSpec& slice,
                                             const proto::TrafficPath& path) {
  const auto remove_port = [](const std::string& end) { return end.substr(0, end.find('.')); };
  // A breadth-first search from the server.
  std::map<std::string, std::string> next_hops{{path.server(), ""}};
  std::vector<std::string> queue{path.server()};
  for (size_t index = 0; index < queue.size(); ++index) {
    for (const proto::LinkSpec& link : slice.links()) {
      for (const auto& [near, far] :
           {std::pair(link.from(), link.to()), {link.to(), link.from()}}) {
        if (remove_port(near) == queue[index] &&
            next_hops.emplace(remove_port(far), queue[index]).second) {
          queue.push_back(remove_port(far));
        }
      }
    }
  }
  std::vector<std::string> vswitches;
  for (std::string hop = next_hops[path.client()]; !hop.empty() && hop != path.server();
       hop = next_hops[hop]) {
    vswitches.push_back(hop);
  }
  return vswitches;
}

}  // namespace zinnia::lab
