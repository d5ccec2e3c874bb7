#pragma once

#include <map>
#include <utility>

#include "base/protocol.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// The last attachment at each address that this gateway process has served. A restored store may
// lack both its claim and its end, while its tenant still sends to the address.
class ServedAddresses {
 public:
  static constexpr size_t kMaxFormerCount = 4096;

  // The oldest former attachments are forgotten beyond `max_former_count`.
  explicit ServedAddresses(size_t max_former_count = kMaxFormerCount)
      : max_former_count_(max_former_count) {}

  // `update` names this gateway.
  void record_update(const proto::AttachmentUpdate& update);
  // Both return whether an address was added or given up.
  bool record_status(const proto::AttachmentStatus& status);
  bool record_removal(EndpointId id);
  // Whether an address was forgotten since the last call.
  bool take_overflow() { return std::exchange(has_overflowed_, false); }
  // The former ones, oldest first, and then the present ones.
  google::protobuf::RepeatedPtrField<proto::AttachmentStatus> list_attachments() const;
  // Fills SwitchMessage.former_attachments.
  void add_former_attachments(proto::SwitchMessage& message) const;

 private:
  struct Entry {
    std::string address;
    proto::AttachmentStatus status;
  };

  size_t max_former_count_;
  bool has_overflowed_ = false;
  std::map<EndpointId, Entry> present_;
  // By the order of their end, and the inverse for their addresses.
  std::map<uint64_t, Entry> former_;
  std::map<std::string, uint64_t> serials_by_address_;
  uint64_t last_serial_ = 0;
};

}  // namespace zinnia
