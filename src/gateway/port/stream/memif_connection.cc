#include "gateway/port/stream/memif_connection.h"

#include "base/check.h"

namespace zinnia {
namespace {

class MemifConnection final : public StreamConnection {
 public:
  MemifConnection(memif::ServerHandshake handshake, AttachmentContext& context, EventTarget target,
                  uint32_t buffer_count)
      : handshake_(std::move(handshake)),
        channel_(handshake_.create_channel(
            [&context](int event_descriptor) {
              context.memif_interrupts.send_interrupt(event_descriptor);
            },
            buffer_count)),
        context_(context),
        target_(target) {}
  ~MemifConnection() override {
    target_.poller.stop_polling(target_.handler);
    target_.poller.unwatch_descriptor(get_socket());
    target_.poller.unwatch_descriptor(handshake_.get_input_interrupt());
    close_handshake(std::move(handshake_), context_);
  }

  const FileDescriptor& get_socket() const override { return handshake_.get_socket(); }

  absl::Status watch_events(uint32_t events) override {
    Poller& poller = target_.poller;
    absl::Status status;
    if (!events_.has_value()) {
      status = poller.watch_descriptor(get_socket(), EPOLLIN, target_.handler);
    }
    const uint32_t changes = std::exchange(events_, events).value_or(0) ^ events;
    if ((changes & events & EPOLLIN) != 0) {
      status.Update(
          poller.watch_descriptor(handshake_.get_input_interrupt(), EPOLLIN, target_.handler));
    } else if ((changes & EPOLLIN) != 0) {
      poller.unwatch_descriptor(handshake_.get_input_interrupt());
    }
    if (status.ok()) {
      start_polling();
    }
    return status;
  }

  std::optional<size_t> receive_bytes(MutableBytes space) override {
    start_polling();
    return channel_.receive_bytes(space);
  }

  std::optional<size_t> send_bytes(Bytes bytes) override { return channel_.send_bytes(bytes); }
  bool has_input() const override { return channel_.get_rings().has_input(); }
  // The socket stays watched, for the end of the connection.
  bool may_have_input() const override { return has_input(); }
  bool has_protocol_error() const override {
    return absl::IsInvalidArgument(channel_.get_status());
  }
  size_t read_backlog_size() const override { return channel_.get_rings().measure_backlog(); }

  void save_state(proto::SavedPort& saved, DescriptorList& descriptors) const override {
    save_handshake(handshake_, *saved.mutable_memif_client(), descriptors);
    saved.mutable_memif_client()->set_buffer_count(channel_.get_rings().get_buffer_count());
  }

 private:
  void start_polling() {
    if (events_ != 0) {
      target_.poller.poll_memory(target_.handler, [this](bool should_notify) {
        return channel_.get_rings().check_events(events_.value_or(0), should_notify);
      });
    }
  }

  memif::ServerHandshake handshake_;
  memif::Channel channel_;
  AttachmentContext& context_;
  EventTarget target_;
  // Absent before the first watch_events().
  std::optional<uint32_t> events_;
};

}  // namespace

std::unique_ptr<StreamConnection> create_memif_connection(memif::ServerHandshake handshake,
                                                          AttachmentContext& context,
                                                          EventTarget target,
                                                          uint32_t buffer_count) {
  return std::make_unique<MemifConnection>(std::move(handshake), context, target, buffer_count);
}

void close_handshake(memif::ServerHandshake handshake, AttachmentContext& context) {
  handshake.close_socket();
  const auto shared = std::make_shared<std::optional<memif::ServerHandshake>>(std::move(handshake));
  context.get_setup_thread().post_task([shared] { shared->reset(); });
}

void save_handshake(const memif::ServerHandshake& handshake, proto::SavedPort::MemifClient& saved,
                    DescriptorList& descriptors) {
  saved.add_descriptors(descriptors.add_descriptor(handshake.get_socket()));
  for (const memif::ReceivedMessage& received : handshake.get_messages()) {
    saved.add_messages(&received.message, sizeof(received.message));
    if (memif::has_descriptor(received.message.type)) {
      saved.add_descriptors(descriptors.add_descriptor(received.descriptor));
    }
  }
}

std::optional<memif::ServerHandshake> restore_handshake(const proto::SavedPort::MemifClient& saved,
                                                        std::vector<FileDescriptor>& descriptors,
                                                        bool needs_packed_mode) {
  int position = 0;
  const auto take_descriptor = [&] {
    return std::move(descriptors.at(saved.descriptors().at(position++)));
  };
  memif::ServerHandshake handshake(take_descriptor(), needs_packed_mode);
  bool is_valid = true;
  for (const std::string& bytes : saved.messages()) {
    ZINNIA_CHECK(bytes.size() == sizeof(memif::Message));
    const auto message = load<memif::Message>(view_string(bytes).data());
    memif::ReceivedMessage received{
        message, memif::has_descriptor(message.type) ? take_descriptor() : FileDescriptor()};
    is_valid = is_valid && handshake.accept_message(std::move(received)).ok();
  }
  return is_valid ? std::optional(std::move(handshake)) : std::nullopt;
}

}  // namespace zinnia
