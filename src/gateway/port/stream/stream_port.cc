#include "gateway/port/stream/stream_port.h"

#include <sys/socket.h>
#include <sys/timerfd.h>

#include "gateway/port/stream/stream_listener.h"

namespace zinnia {
namespace {

static_assert(kAttachmentBufferSize > 2 * kMaxStreamRecordSize);

// A new client waits for at most this many reads while the previous client has input left.
constexpr size_t kMaxReadsBeforeReplacement = 256;
// About what the default buffer of a Unix socket holds of full-size frames.
constexpr ssize_t kMinBlockingReadSize = ssize_t{128} * 1024;

class StreamPort final : public AttachmentPort {
 public:
  StreamPort(std::unique_ptr<StreamListener> listener, AttachmentContext& context,
             AttachmentHandlers handlers)
      : poller_(context.poller),
        buffer_(context.buffer),
        switch_drop_counts_(context.drop_counts),
        handlers_(std::move(handlers)),
        listener_handler_([this](uint32_t /*events*/) { accept_client(); }),
        client_handler_([this](uint32_t events) { serve_client(events); }),
        listener_(std::move(listener)) {}
  // During a restart in place another process has the sockets too, so closing does not unwatch.
  ~StreamPort() override {
    StreamListener::reset_probe_interval(client_);
    poller_.unwatch_descriptor(listener_->get_descriptor());
    poller_.unwatch_descriptor(client_);
    poller_.unwatch_descriptor(probe_timer_);
  }

  absl::Status start_probe_timer() {
    if (!listener_->is_tcp()) {
      return absl::OkStatus();
    }
    probe_timer_ = FileDescriptor(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC));
    schedule_probe();
    return poller_.watch_descriptor(probe_timer_, EPOLLIN, probe_handler_);
  }

  absl::Status watch_listener(uint32_t events) {
    listener_events_ = events;
    return poller_.watch_descriptor(listener_->get_descriptor(), events, listener_handler_);
  }

  EgressResult write_egress(Bytes records) override {
    if (!client_.is_open()) {
      // A client that has connected is accepted only in the next ingress period.
      is_awaiting_accept_ =
          listener_events_ == EPOLLIN && wait_until_readable(listener_->get_descriptor(), {});
      return is_awaiting_accept_ ? EgressResult::kBlocked : EgressResult::kDown;
    }
    if (!output_.empty() && !send_output()) {
      return EgressResult::kBlocked;
    }
    const ssize_t size = send_bytes(records);
    if (size < 0) {
      // The poller reports the error too; the client is closed after its remaining input.
      return EgressResult::kDown;
    }
    if (static_cast<size_t>(size) < records.size()) {
      output_.assign(records.begin(), records.end());
      output_offset_ = size;
      watch_client(EPOLLIN | EPOLLOUT).IgnoreError();
    }
    return EgressResult::kWritten;
  }

  void set_mode(PortMode mode, const View& view, Time /*decision_time*/) override {
    const std::optional<View> started_view =
        mode == PortMode::kActive || mode == PortMode::kActiveWithoutAnnouncement
            ? std::optional(view)
            : std::nullopt;
    is_stop_deferred_ = mode == PortMode::kStandby && started_view_.has_value();
    if (!is_stop_deferred_ && std::exchange(started_view_, started_view) != started_view) {
      send_control_record();
    }
  }

  void probe_path(Time min_proof_time) override {
    if (min_proof_time != Time::min() && std::exchange(is_stop_deferred_, false)) {
      started_view_.reset();
      send_control_record();
    }
  }

  void set_socket_options() override { StreamListener::reset_probe_interval(client_); }

  void update_spec(const proto::AttachmentSpec& spec) override {
    listener_->update_path(spec.stream().listen());
    if (!listener_->update_peers(spec.stream(), client_)) {
      // The poller reports the end of the connection. No handler may run here.
      shutdown(client_.get_value(), SHUT_RDWR);
    }
  }

  bool is_socket_alias(const std::string& listen) const override {
    return listener_->is_socket_alias(listen);
  }

  PortState get_state() const override {
    return {
        .client_serial = client_.is_open() ? client_serial_ : 0,
        .is_settled = output_.empty() && unanswered_stop_count_ == 0 && !is_stop_deferred_,
        .path_proof_time = listener_->read_proof_time(client_),
        .backlog_size = output_.size() - output_offset_ + listener_->read_backlog_size(client_)};
  }

  void save_state(proto::SavedPort& saved, DescriptorList& descriptors) const override {
    listener_->save_state(saved, descriptors);
    if (client_.is_open()) {
      saved.add_descriptors(descriptors.add_descriptor(client_));
    }
    saved.mutable_partial_input()->assign(partial_record_.begin(), partial_record_.end());
    saved.mutable_output()->assign(output_.begin(), output_.end());
    saved.set_output_offset(output_offset_);
    if (started_view_.has_value()) {
      saved.set_started_epoch(started_view_->epoch);
      saved.set_started_term(started_view_->term);
    }
    saved.set_unanswered_stop_count(unanswered_stop_count_);
  }

  absl::Status restore_state(const InheritedPort& inherited) {
    const proto::SavedPort& saved = inherited.saved;
    partial_record_.assign(saved.partial_input().begin(), saved.partial_input().end());
    output_.assign(saved.output().begin(), saved.output().end());
    output_offset_ = saved.output_offset();
    if (saved.has_started_epoch()) {
      started_view_ = View{saved.started_epoch(), saved.started_term()};
    }
    unanswered_stop_count_ = saved.unanswered_stop_count();
    if (saved.descriptors_size() == 1) {
      return absl::OkStatus();
    }
    client_ = inherited.take_descriptor(1);
    return watch_client(output_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
  }

 private:
  // It also clears the timer's event.
  void schedule_probe() {
    const itimerspec setting{.it_value = {.tv_sec = StreamListener::kKeepaliveIntervalS}};
    timerfd_settime(probe_timer_.get_value(), 0, &setting, nullptr);
  }

  // Queues a start record, which holds the view, or else an empty stop record.
  void send_control_record() {
    if (!client_.is_open()) {
      return;
    }
    const auto append_be32 = [&](uint64_t value) {
      append_object(output_, __builtin_bswap32(static_cast<uint32_t>(value)));
    };
    if (started_view_.has_value()) {
      append_be32(3 * sizeof(uint32_t));
      append_be32(started_view_->epoch >> 32);
      append_be32(started_view_->epoch);
      append_be32(started_view_->term);
    } else {
      append_be32(0);
      ++unanswered_stop_count_;
    }
    watch_client(EPOLLIN | EPOLLOUT).IgnoreError();
  }

  // Removes the answers to stop records.
  void deliver_records(Bytes records) {
    while (unanswered_stop_count_ > 0 && !records.empty()) {
      const size_t size = kRecordHeaderSize + load_be32(records.data());
      if (size > kRecordHeaderSize) {
        handlers_.on_ingress(records.first(size));
      } else if (--unanswered_stop_count_ == 0) {
        handlers_.on_egress_resumed();
      }
      records = records.subspan(size);
    }
    if (!records.empty()) {
      handlers_.on_ingress(records);
    }
  }

  // Changing the events of a watched descriptor cannot fail.
  absl::Status watch_client(uint32_t events) {
    return poller_.watch_descriptor(client_, events, client_handler_, handlers_.ingress_group);
  }

  // Returns the number of bytes written, or -1 if the connection has failed.
  ssize_t send_bytes(Bytes bytes) {
    const ssize_t size = send(client_.get_value(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    return size < 0 && errno == EAGAIN ? 0 : size;
  }

  void accept_client() {
    if (client_.is_open() && read_input() &&
        ++replacement_read_count_ < kMaxReadsBeforeReplacement) {
      return;
    }
    FileDescriptor client = listener_->accept_client(client_);
    const int error = client.is_open() ? 0 : errno;
    if (error == EACCES) {
      ++switch_drop_counts_["stream_client_refused"];
      replacement_read_count_ = 0;
    }
    // After a failure such as EMFILE the listener stays readable; wait for the next client instead
    // of spinning.
    const uint32_t events =
        error == 0 || error == EAGAIN || error == EACCES ? EPOLLIN : EPOLLIN | EPOLLET;
    if (events != listener_events_) {
      watch_listener(events).IgnoreError();
    }
    const bool was_awaited = std::exchange(is_awaiting_accept_, false);
    if (client.is_open()) {
      close_client();
      client_ = std::move(client);
      if (!watch_client(EPOLLIN).ok()) {
        close_client();
      }
      ++client_serial_;
      is_stop_deferred_ = false;
      started_view_.reset();
    }
    if (error == 0 || was_awaited) {
      handlers_.on_egress_resumed();
    }
  }

  void serve_client(uint32_t events) {
    if (client_.is_open() && (events & EPOLLOUT) != 0) {
      flush_output();
    }
    if (client_.is_open() && (events & ~EPOLLOUT) != 0) {
      read_input();
    }
  }

  // Returns whether it read anything and the client is still connected.
  bool read_input() {
    std::ranges::copy(partial_record_, buffer_.begin());
    const MutableBytes space = buffer_.subspan(partial_record_.size());
    const ssize_t size = recv(client_.get_value(), space.data(), space.size(), 0);
    if (size <= 0) {
      if (size == 0 || errno != EAGAIN) {
        close_client();
      }
      return false;
    }
    if (std::cmp_greater_equal(size, kMinHeavyReadSize)) {
      poller_.retain_event(size >= kMinBlockingReadSize);
    }
    const Bytes input = buffer_.first(partial_record_.size() + size);
    size_t end = 0;
    size_t record_size = 0;
    while (input.size() - end >= kRecordHeaderSize) {
      record_size = load_be32(&input[end]);
      if (record_size > kMaxStreamRecordSize ||
          record_size > input.size() - end - kRecordHeaderSize) {
        break;
      }
      end += kRecordHeaderSize + record_size;
    }
    const Bytes remainder = input.subspan(end);
    partial_record_.assign(remainder.begin(), remainder.end());
    deliver_records(input.first(end));
    if (record_size > kMaxStreamRecordSize) {
      close_client();
    } else if (size >= kMinBlockingReadSize && wait_until_readable(client_, {})) {
      handlers_.on_unread_ingress();
    }
    return client_.is_open();
  }

  // Returns whether all of `output_` is written.
  bool send_output() {
    const ssize_t size = send_bytes(Bytes(output_).subspan(output_offset_));
    if (size < 0) {
      // A client that has shut down only its input causes no hang-up. Its frames stay readable.
      shutdown(client_.get_value(), SHUT_RDWR);
      return false;
    }
    output_offset_ += size;
    if (output_offset_ == output_.size()) {
      output_.clear();
      output_offset_ = 0;
    }
    return output_.empty();
  }

  void flush_output() {
    if (send_output()) {
      watch_client(EPOLLIN).IgnoreError();
      handlers_.on_egress_resumed();
    }
  }

  // Counts the records that were partly read or not completely written, so that the next client's
  // stream starts at a record boundary.
  void close_client() {
    if (!client_.is_open()) {
      return;
    }
    StreamListener::reset_probe_interval(client_);
    poller_.unwatch_descriptor(client_);
    client_ = FileDescriptor();
    unanswered_stop_count_ = 0;
    replacement_read_count_ = 0;
    if (!partial_record_.empty()) {
      partial_record_.clear();
      handlers_.on_drop(proto::DROP_REASON_MALFORMED);
    }
    for (size_t end = 0; end < output_.size();) {
      const size_t size = load_be32(&output_[end]);
      end += kRecordHeaderSize + size;
      if (end > output_offset_ && size >= kMinPacketSize) {
        handlers_.on_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
      }
    }
    output_.clear();
    output_offset_ = 0;
    handlers_.on_egress_resumed();
  }

  Poller& poller_;
  MutableBytes buffer_;
  std::map<std::string_view, uint64_t>& switch_drop_counts_;
  AttachmentHandlers handlers_;
  Poller::Handler listener_handler_;
  Poller::Handler client_handler_;
  std::unique_ptr<StreamListener> listener_;
  FileDescriptor probe_timer_;
  Poller::Handler probe_handler_{[this](uint32_t /*events*/) {
    listener_->probe_client(client_);
    schedule_probe();
  }};
  uint32_t listener_events_ = 0;
  // Egress is blocked for a connection in the listener's queue.
  bool is_awaiting_accept_ = false;
  FileDescriptor client_;
  uint64_t client_serial_ = 1;
  size_t replacement_read_count_ = 0;
  ByteVector partial_record_;
  // The records of a partial write, of which `output_offset_` bytes are written.
  ByteVector output_;
  size_t output_offset_ = 0;
  // Set while the client of a movable attachment is to use this gateway.
  std::optional<View> started_view_;
  // A takeover has ended `started_view_`. An empty record ends QEMU's reception for good, so the
  // stop record waits for a move that needs its answer.
  bool is_stop_deferred_ = false;
  size_t unanswered_stop_count_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<AttachmentPort>> create_stream_attachment(
    const proto::StreamAttachment& spec, AttachmentContext& context, AttachmentHandlers handlers,
    const InheritedPort* inherited) {
  auto listener = StreamListener::open_listener(spec, inherited);
  if (!listener.ok()) {
    return listener.status();
  }
  auto attachment =
      std::make_unique<StreamPort>(*std::move(listener), context, std::move(handlers));
  absl::Status status = attachment->watch_listener(EPOLLIN);
  status.Update(attachment->start_probe_timer());
  if (inherited != nullptr) {
    status.Update(attachment->restore_state(*inherited));
  }
  if (!status.ok()) {
    return status;
  }
  return attachment;
}

}  // namespace zinnia
