#include "switch/gateway_record.h"

#include <absl/random/random.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "transport/durable_file.h"

namespace zinnia {
namespace {

uint64_t draw_history_id() { return absl::Uniform<uint64_t>(absl::BitGen()) | 1; }

}  // namespace

absl::StatusOr<GatewayRecord> GatewayRecord::open_record(const std::filesystem::path& directory,
                                                         const proto::Hello& hello) {
  GatewayRecord result(directory / (hello.name() + ".gateway"));
  proto::GatewayRecord& record = result.record_;
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) {
    return absl::InvalidArgumentError(
        fmt::format("cannot create --data-directory {}: {}", directory.string(), error.message()));
  }
  if (std::ifstream file(result.path_, std::ios::binary);
      std::filesystem::exists(result.path_, error) &&
      !(file && record.ParseFromIstream(&file) && record.address_history_id() != 0)) {
    return absl::DataLossError(fmt::format(
        "{} is unreadable or corrupted; remove it to start without the gateway's record",
        result.path_.string()));
  }
  proto::Hello scope;
  scope.set_site(hello.site());
  scope.set_machine(hello.machine());
  scope.set_working_directory(hello.working_directory());
  // Elsewhere, the same specifications name other addresses.
  if (record.scope().SerializeAsString() != scope.SerializeAsString()) {
    record.set_address_history_id(draw_history_id());
    record.clear_attachments();
    *record.mutable_scope() = scope;
  }
  for (const proto::AttachmentStatus& status : std::exchange(*record.mutable_attachments(), {})) {
    result.addresses_.record_status(status);
    result.addresses_.record_removal(status.attachment_id());
  }
  if (absl::Status status = result.write_file(); !status.ok()) {
    return status;
  }
  return result;
}

void GatewayRecord::record_registration(const proto::Registration& registration) {
  proto::Registration& saved = *record_.mutable_registration();
  const bool is_same_generation =
      saved.store_id() == registration.store_id() && saved.first_id() == registration.first_id();
  // A controller may lag behind another.
  if (is_same_generation && registration.revision() < saved.revision()) {
    return;
  }
  // A new process confirms the releases of its predecessor by its registration.
  const bool needs_write = !is_same_generation || saved.version() != registration.version() ||
                           saved.gateway_digest() != registration.gateway_digest();
  saved = registration;
  if (needs_write) {
    write_file_or_warn();
  }
}

void GatewayRecord::record_report(const proto::SwitchMessage& report) {
  bool has_changed = false;
  for (const proto::AttachmentStatus& status : report.attachments()) {
    has_changed |= status.removed() ? addresses_.record_removal(status.attachment_id())
                                    : addresses_.record_status(status);
  }
  if (has_changed) {
    write_file_or_warn();
  }
}

void GatewayRecord::complete_hello(proto::SwitchMessage& message) const {
  proto::Hello& hello = *message.mutable_hello();
  hello.set_address_history_id(record_.address_history_id());
  if (hello.registration().version() == 0 && record_.has_registration()) {
    *hello.mutable_saved_registration() = record_.registration();
  }
  message.clear_former_attachments();
  addresses_.add_former_attachments(message);
}

absl::Status GatewayRecord::write_file() {
  if (addresses_.take_overflow()) {
    record_.set_address_history_id(draw_history_id());
  }
  proto::GatewayRecord contents = record_;
  *contents.mutable_attachments() = addresses_.list_attachments();
  return replace_file_durably(path_, contents.SerializeAsString());
}

// A full disk must not stop the tenants' traffic or the reports.
void GatewayRecord::write_file_or_warn() {
  if (const absl::Status status = write_file(); !status.ok()) {
    spdlog::warn("{}; removing it, because it is outdated", std::string(status.message()));
    std::error_code ignored;
    std::filesystem::remove(path_, ignored);
  }
}

}  // namespace zinnia
