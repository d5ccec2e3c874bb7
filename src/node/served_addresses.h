#pragma once

#include <map>

#include "base/protocol.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// The last attachment at each address that this gateway process has served. A restored store may
// lack both its claim and its end, while its tenant still sends to the address.
class ServedAddresses {
 public:
  // The oldest former attachments are forgotten beyond this number.
  static constexpr size_t kMaxFormerCount = 4096;

  // `update` names this gateway.
  void record_update(const proto::AttachmentUpdate& update);
  void record_removal(EndpointId id);
  // Fills SwitchMessage.former_attachments.
  void add_former_attachments(proto::SwitchMessage& message) const;

 private:
  struct Entry {
    std::string address;
    proto::AttachmentStatus status;
  };

  std::map<EndpointId, Entry> present_;
  // By the order of their end, and the inverse for their addresses.
  std::map<uint64_t, Entry> former_;
  std::map<std::string, uint64_t> serials_by_address_;
  uint64_t last_serial_ = 0;
};

}  // namespace zinnia
