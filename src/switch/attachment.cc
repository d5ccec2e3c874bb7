#include "switch/attachment.h"

#include "switch/stream_attachment.h"
#include "switch/tap_attachment.h"
#include "switch/vxlan_attachment.h"

namespace zinnia {

WorkerThread::~WorkerThread() {
  if (thread_.joinable()) {
    loop_->post_task([this] { loop_->stop(); });
    thread_.join();
  }
}

EventLoop& WorkerThread::get_loop() {
  if (!loop_.has_value()) {
    loop_.emplace();
    thread_ = std::thread([this] {
      set_thread_cpus(cpus_);
      loop_->run();
    });
  }
  return *loop_;
}

absl::StatusOr<std::unique_ptr<AttachmentPort>> create_attachment(const proto::AttachmentSpec& spec,
                                                                  AttachmentContext& context,
                                                                  AttachmentHandlers handlers,
                                                                  bool was_open,
                                                                  const InheritedPort* inherited) {
  if (spec.has_stream()) {
    return create_stream_attachment(spec.stream(), context, std::move(handlers), inherited);
  }
  if (spec.has_tap()) {
    return create_tap_attachment(spec.tap(), context, std::move(handlers), was_open, inherited);
  }
  if (spec.has_vxlan()) {
    return create_vxlan_attachment(spec.vxlan(), context, std::move(handlers), inherited);
  }
  return absl::UnimplementedError(
      "this version of zinnia-switch does not know the attachment kind");
}

}  // namespace zinnia
