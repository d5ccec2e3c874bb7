#include "gateway/port/attachment_port.h"

#include "gateway/port/stream/stream_port.h"
#include "gateway/port/tap/tap_port.h"
#include "gateway/port/vxlan/vxlan_port.h"

namespace zinnia {
namespace {

// Leaves time for two renewals within kAddressLifetime.
constexpr Duration kMaxAddressTaskDelay = 400ms;

}  // namespace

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
    pthread_setname_np(thread_.native_handle(), name_);
  }
  return *loop_;
}

void AttachmentContext::post_address_task(std::function<void()> task) {
  {
    const std::lock_guard lock(address_queue_mutex_);
    address_tasks_.push_back(std::move(task));
    address_task_deadline_ =
        std::min(address_task_deadline_.load(), read_clock() + kMaxAddressTaskDelay);
  }
  for (WorkerThread* thread : {&address_thread_, &probe_thread_}) {
    thread->get_loop().post_task([this] {
      const std::lock_guard lock(address_execution_mutex_);
      run_address_tasks();
    });
  }
}

void AttachmentContext::run_overdue_address_tasks() {
  if (read_clock() < address_task_deadline_.load()) {
    return;
  }
  if (const std::unique_lock lock(address_execution_mutex_, std::try_to_lock); lock.owns_lock()) {
    run_address_tasks();
  }
}

void AttachmentContext::run_address_tasks() {
  std::unique_lock queue_lock(address_queue_mutex_);
  const std::vector<std::function<void()>> batch = std::exchange(address_tasks_, {});
  address_task_deadline_ = kNever;
  queue_lock.unlock();
  for (const std::function<void()>& task : batch) {
    task();
  }
}

absl::StatusOr<std::unique_ptr<AttachmentPort>> create_attachment(const proto::AttachmentSpec& spec,
                                                                  AttachmentContext& context,
                                                                  AttachmentHandlers handlers,
                                                                  bool was_open,
                                                                  const InheritedPort* inherited) {
  if (spec.has_stream()) {
    return create_stream_attachment(spec, context, std::move(handlers), inherited);
  }
  if (spec.has_tap()) {
    return create_tap_attachment(spec.tap(), context, std::move(handlers), was_open, inherited);
  }
  if (spec.has_vxlan()) {
    return create_vxlan_attachment(spec.vxlan(), context, std::move(handlers), inherited,
                                   spec.all_active());
  }
  return absl::UnimplementedError(
      "this version of zinnia-switch does not know the attachment kind");
}

}  // namespace zinnia
