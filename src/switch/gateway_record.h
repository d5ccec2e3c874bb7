#pragma once

#include <absl/status/statusor.h>

#include <filesystem>

#include "node/served_addresses.h"
#include "zinnia/gateway_record.pb.h"

namespace zinnia {

// What a gateway keeps on disk as evidence against a store that has lost writes: the revision that
// it has seen, and the addresses that it has served. It belongs to the control thread.
class GatewayRecord {
 public:
  // Creates `directory` if necessary. Fails if the file is unreadable, corrupted or not writable.
  static absl::StatusOr<GatewayRecord> open_record(const std::filesystem::path& directory,
                                                   const proto::Hello& hello);

  void record_registration(const proto::Registration& registration);
  // Must return before a controller gets `report`, which may confirm the release of an address.
  void record_report(const proto::SwitchMessage& report);
  // `message` has the process's own registration, and has been passed to record_report().
  void complete_hello(proto::SwitchMessage& message) const;

 private:
  // The former addresses of all earlier processes count, which may have served thousands.
  static constexpr size_t kMaxFormerCount = 16384;

  explicit GatewayRecord(std::filesystem::path path) : path_(std::move(path)) {}

  absl::Status write_file();
  void write_file_or_warn();

  std::filesystem::path path_;
  // Without `attachments`.
  proto::GatewayRecord record_;
  ServedAddresses addresses_{kMaxFormerCount};
};

}  // namespace zinnia
