#include "gateway/port/tap/tap_port.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "gateway/port/tap/tap_writer.h"
#include "gateway/port/underlay/netlink.h"
#include "gateway/protocol/offload.h"
#include "gateway/protocol/records.h"
#include "spec/attachment_spec.h"

namespace zinnia {
namespace {

// The kernel's default of 1,000 packets holds 10 ms of small packets while a gateway stalls.
constexpr int kQueueLength = 10000;
constexpr size_t kMaxReadsPerDispatch = 64;

// A persistent device loses its carrier when it is closed. The kernel handles that up to 1 s later,
// and only then empties the device's qdiscs and neighbor queues.
bool is_carrier_loss_pending(const std::string& name) {
  NetlinkMessage<ifinfomsg> request{};
  append_bytes(request.attributes[IFLA_IFNAME], view_string(name + '\0'));
  const auto link = query_kernel(open_netlink().get(), RTM_GETLINK, request);
  return link.has_value() && (link->header.ifi_flags & IFF_RUNNING) != 0 &&
         link->attributes.at(IFLA_CARRIER).front() == 0;
}

absl::StatusOr<FileDescriptor> open_device(const std::string& name, bool was_open) {
  // Opening restores the carrier, which would keep a former tenant's frames.
  if (is_carrier_loss_pending(name)) {
    return absl::UnavailableError(kPortOpeningMessage);
  }
  const auto make_error = [&](std::string_view operation) {
    const bool is_denied = errno == EPERM || errno == EACCES;
    return absl::UnavailableError(fmt::format(
        "cannot open TAP device {}: {}{}", name,
        std::string(make_errno_status(operation).message()),
        is_denied ? "; give the gateway CAP_NET_ADMIN, or create the device for its user" : ""));
  };
  FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!device.is_open()) {
    return make_error("/dev/net/tun");
  }
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (ioctl(device.get_value(), TUNSETIFF, &request) != 0) {
    return make_error(errno == EINVAL ? "the name belongs to another kind of device" : "TUNSETIFF");
  }
  // A persistent device keeps the header size of its previous user.
  const int header_size = sizeof(VirtioHeader);
  if (ioctl(device.get_value(), TUNSETVNETHDRSZ, &header_size) != 0 ||
      ioctl(device.get_value(), TUNSETOFFLOAD,
            TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6 | TUN_F_TSO_ECN) != 0 ||
      ioctl(device.get_value(), TUNGETIFF, &request) != 0) {
    return make_error("enable offloads");
  }
  if ((request.ifr_flags & IFF_PERSIST) != 0) {
    // Whoever created the device configures it.
    return device;
  }
  const FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  request.ifr_qlen = kQueueLength;
  // This is refused in a user namespace, where the device works with the default length.
  ioctl(control.get_value(), SIOCSIFTXQLEN, &request);
  request.ifr_flags = IFF_UP | IFF_BROADCAST | IFF_MULTICAST;
  if (!was_open && ioctl(control.get_value(), SIOCSIFFLAGS, &request) != 0) {
    return make_error("set up");
  }
  return device;
}

// The descriptor is writable only while the device is up, in whichever namespace it is.
bool is_device_up(const FileDescriptor& device) {
  pollfd request{.fd = device.get_value(), .events = POLLOUT};
  return poll(&request, 1, 0) == 1 && request.revents == POLLOUT;
}

// Passes from the setup thread to the packet thread and back.
struct Device {
  // For the setup thread.
  void set_buffer_size(int size) const {
    if (descriptor.ok()) {
      ioctl(descriptor->get_value(), TUNSETSNDBUF, &size);
    }
  }

  absl::StatusOr<FileDescriptor> descriptor;
  // Used only on the packet thread. Empty once the attachment is destroyed.
  std::function<void()> on_opened;
};

class TapPort final : public AttachmentPort {
 public:
  TapPort(const std::string& name, AttachmentContext& context, AttachmentHandlers handlers,
          bool was_open, const InheritedPort* inherited)
      : name_(name),
        context_(context),
        handlers_(std::move(handlers)),
        handler_([this](uint32_t events) { handle_events(events); }),
        status_(absl::StatusCode::kUnavailable, kPortOpeningMessage),
        device_(std::make_shared<Device>()) {
    if (inherited != nullptr) {
      device_->descriptor = inherited->take_descriptor(0);
      finish_opening(inherited->saved.is_awaiting_setup());
      if (status_.ok()) {
        writer_->defer_records(view_string(inherited->saved.output()));
      }
      return;
    }
    device_->on_opened = [this, was_open] { finish_opening(was_open); };
    context_.get_setup_thread().post_task(
        [device = device_, name, was_open, &tasks = context_.tasks] {
          device->descriptor = open_device(name, was_open);
          tasks.post_task([device] {
            if (device->on_opened) {
              device->on_opened();
            }
          });
        });
  }

  ~TapPort() override {
    device_->on_opened = nullptr;
    if (is_watched_) {
      context_.poller.unwatch_descriptor(*device_->descriptor);
    }
    context_.get_setup_thread().post_task([device = device_] {
      // A persistent device keeps the size for its next user.
      device->set_buffer_size(TapWriter::kUnlimitedBufferSize);
      device->descriptor = FileDescriptor();
    });
  }

  absl::Status get_status() const override { return status_; }
  bool is_opening() const override { return is_opening_; }

  EgressResult write_egress(Bytes records) override {
    return status_.ok() ? writer_->write_records(records) : EgressResult::kDown;
  }

  PortState get_state() const override {
    return {.is_settled = !writer_.has_value() || writer_->get_unwritten_records().empty()};
  }

  void save_state(proto::SavedPort& saved, DescriptorList& descriptors) const override {
    if (is_watched_) {
      saved.add_descriptors(descriptors.add_descriptor(*device_->descriptor));
      saved.set_is_awaiting_setup(is_opening_);
      const Bytes output = writer_->get_unwritten_records();
      saved.mutable_output()->assign(output.begin(), output.end());
    }
  }

 private:
  void finish_opening(bool must_be_up) {
    const absl::StatusOr<FileDescriptor>& descriptor = device_->descriptor;
    const bool is_down = descriptor.ok() && must_be_up && !is_device_up(*descriptor);
    status_ = descriptor.ok() ? context_.poller.watch_descriptor(
                                    *descriptor, is_down ? EPOLLIN | EPOLLOUT : EPOLLIN, handler_)
                              : descriptor.status();
    is_watched_ = status_.ok();
    is_opening_ = is_watched_ && is_down;
    if (is_watched_ && !writer_.has_value()) {
      writer_.emplace(
          *descriptor, context_, handlers_,
          TapWriter::DeviceHandlers{std::bind_front(&TapPort::set_buffer_size, this),
                                    std::bind_front(&TapPort::watch_writability, this)});
    }
    if (is_opening_) {
      status_ = absl::UnavailableError(
          fmt::format("TAP device {} was recreated or is down; configure it and set it up", name_));
    }
    handlers_.on_status_changed();
  }

  void set_buffer_size(int size) {
    context_.get_setup_thread().post_task(
        [device = device_, size] { device->set_buffer_size(size); });
  }

  void watch_writability(bool is_enabled) {
    awaits_space_ = is_enabled;
    update_watch();
  }

  // It only changes an event mask, which cannot fail.
  void update_watch() {
    const uint32_t events = (ingress_source_.is_polled() ? 0 : uint32_t{EPOLLIN}) |
                            (awaits_space_ || is_opening_ ? uint32_t{EPOLLOUT} : 0);
    if (is_watched_) {
      context_.poller.watch_descriptor(*device_->descriptor, events, handler_).IgnoreError();
    }
  }

  void handle_events(uint32_t events) {
    if ((events & EPOLLOUT) != 0 && is_opening_) {
      finish_opening(false);
      return;
    }
    if ((events & EPOLLOUT) != 0) {
      writer_->resume_output();
    }
    if (events != EPOLLOUT) {
      read_packets();
    }
  }

  void read_packets() {
    ByteVector& records = context_.records;
    const MutableBytes buffer = context_.buffer;
    records.clear();
    bool is_drained = false;
    for (size_t count = 0; count < kMaxReadsPerDispatch && records.size() < kAttachmentBufferSize;
         ++count) {
      const ssize_t size = read(device_->descriptor->get_value(), buffer.data(), buffer.size());
      if (size < 0) {
        if (errno == EBADFD) {
          context_.poller.unwatch_descriptor(*device_->descriptor);
          is_watched_ = is_opening_ = false;
          ingress_source_.stop_polling();
          status_ = absl::UnavailableError(fmt::format("TAP device {} was deleted", name_));
          // The writes fail, which counts the waiting output as dropped.
          writer_->resume_output();
          handlers_.on_status_changed();
        }
        is_drained = true;
        break;
      }
      // read() returns the full size of a packet that it truncates.
      const bool is_truncated = static_cast<size_t>(size) > buffer.size();
      if (const auto reason = append_tap_packet(buffer.first(is_truncated ? 0 : size), records)) {
        handlers_.on_drop(*reason);
      }
    }
    if (is_watched_) {
      if (!ingress_source_.is_polled() && (!is_drained || records.size() >= kMinHeavyReadSize)) {
        context_.poller.retain_event(!is_drained);
      }
      ingress_source_.record_read(count_records(records), records.size(), !is_drained);
    }
    if (!records.empty()) {
      handlers_.on_ingress(records);
    }
    if (!is_drained) {
      handlers_.on_unread_ingress();
    }
  }

  std::string name_;
  AttachmentContext& context_;
  AttachmentHandlers handlers_;
  Poller::Handler handler_;
  absl::Status status_;
  bool is_opening_ = true;
  bool is_watched_ = false;
  bool awaits_space_ = false;
  IngressScheduler::Source ingress_source_{
      context_.ingress_scheduler,
      handlers_.slice_id,
      {std::bind_front(&TapPort::read_packets, this), std::bind_front(&TapPort::update_watch, this),
       handlers_.get_commitment}};
  std::shared_ptr<Device> device_;
  // Present once the device has been watched.
  std::optional<TapWriter> writer_;
};

}  // namespace

std::unique_ptr<AttachmentPort> create_tap_attachment(const proto::TapAttachment& spec,
                                                      AttachmentContext& context,
                                                      AttachmentHandlers handlers, bool was_open,
                                                      const InheritedPort* inherited) {
  return std::make_unique<TapPort>(spec.name(), context, std::move(handlers), was_open, inherited);
}

}  // namespace zinnia
