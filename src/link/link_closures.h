#pragma once

#include <vector>

#include "link/link_end.h"

namespace zinnia {

class LinkPort;

// The unexpired proto::LinkClosure messages of one endpoint.
class LinkClosures {
 public:
  using Drains = google::protobuf::RepeatedPtrField<proto::LinkDrain>;

  void add_closure(const proto::LinkClosure& closure, Time now);
  // Returns the next expiry.
  Time expire_closures(Time now);

  bool is_empty() const { return closures_.empty(); }
  bool is_closing(const LinkEnd& end) const {
    return std::ranges::any_of(closures_,
                               [&](const Closure& closure) { return closure.applies_to(end); });
  }
  bool stops_input(const LinkEnd& end) const;

  // Notes the packets that precede each new closure of `port`. Returns when to call it again, and
  // to compare the result of add_drains().
  Time poll_port(const LinkPort& port, Time now);
  // `has_unwritten_output` is whether an attachment's port holds packets that it has consumed.
  void add_drains(LinkPort& port, bool has_unwritten_output, Drains& drains) const;

 private:
  struct Closure {
    bool applies_to(const LinkEnd& end) const;

    proto::LinkClosure message;
    Time expiry{};
    // The sender's cursor at the first poll_port().
    uint64_t preceding_end = UINT64_MAX;
  };

  std::vector<Closure> closures_;
};

}  // namespace zinnia
