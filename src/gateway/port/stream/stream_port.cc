#include "gateway/port/stream/stream_port.h"

#include <sys/socket.h>
#include <sys/timerfd.h>

#include "gateway/port/stream/memif_connection.h"
#include "gateway/port/stream/socket_connection.h"
#include "gateway/port/stream/stream_listener.h"

namespace zinnia {
namespace {

static_assert(kAttachmentBufferSize > 2 * kMaxStreamRecordSize);
static_assert(memif::kMaxChainSize == kMaxStreamRecordSize);

// A new client waits for at most this many reads while the previous client has input left.
constexpr size_t kMaxReadsBeforeReplacement = 256;
// About what the default buffer of a Unix socket holds of full-size frames.
constexpr size_t kMinBlockingReadSize = size_t{128} * 1024;

class StreamPort final : public AttachmentPort {
 public:
  StreamPort(const proto::AttachmentSpec& spec, std::unique_ptr<StreamListener> listener,
             AttachmentContext& context, AttachmentHandlers handlers)
      : poller_(context.poller),
        buffer_(context.buffer),
        context_(context),
        is_memif_(spec.stream().memif()),
        is_movable_(is_movable(spec)),
        handlers_(std::move(handlers)),
        listener_handler_([this](uint32_t /*events*/) { accept_client(); }),
        client_handler_([this](uint32_t events) { serve_client(events); }),
        listener_(std::move(listener)) {}
  // During a restart in place another process has the sockets too, so closing does not unwatch.
  ~StreamPort() override {
    poller_.unwatch_descriptor(listener_->get_descriptor());
    close_candidate();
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
    if (client_ == nullptr) {
      // A client that has connected is accepted only in the next ingress period. A memif client
      // knows that it is not connected before the handshake ends.
      is_awaiting_accept_ = !is_memif_ && listener_events_ == EPOLLIN &&
                            wait_until_readable(listener_->get_descriptor(), {});
      return is_awaiting_accept_ ? EgressResult::kBlocked : EgressResult::kDown;
    }
    if (!output_.empty() && !send_output()) {
      return EgressResult::kBlocked;
    }
    const std::optional<size_t> size = client_->send_bytes(records);
    if (!size.has_value()) {
      // The poller reports the error too; the client is closed after its remaining input.
      return EgressResult::kDown;
    }
    if (*size < records.size()) {
      output_.assign(records.begin(), records.end());
      output_offset_ = *size;
      watch_client().IgnoreError();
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

  void set_socket_options() override { StreamListener::reset_probe_interval(get_client_socket()); }

  void update_spec(const proto::AttachmentSpec& spec) override {
    listener_->update_path(spec.stream().listen());
    if (!listener_->update_peers(spec.stream(), get_client_socket())) {
      // The poller reports the end of the connection. No handler may run here.
      shutdown(get_client_socket().get_value(), SHUT_RDWR);
    }
  }

  bool is_socket_alias(const std::string& listen) const override {
    return listener_->is_socket_alias(listen);
  }

  PortState get_state() const override {
    return {.client_serial = client_ != nullptr ? client_serial_ : 0,
            .is_settled = output_.empty() && unanswered_stop_count_ == 0 && !is_stop_deferred_,
            .path_proof_time = listener_->read_proof_time(get_client_socket()),
            .backlog_size = output_.size() - output_offset_ +
                            (client_ != nullptr ? client_->read_backlog_size() : 0)};
  }

  void save_state(proto::SavedPort& saved, DescriptorList& descriptors) const override {
    listener_->save_state(saved, descriptors);
    if (client_ != nullptr) {
      client_->save_state(saved, descriptors);
    }
    if (candidate_.has_value()) {
      save_handshake(*candidate_, *saved.mutable_memif_candidate(), descriptors);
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
    if (saved.has_memif_candidate()) {
      watch_candidate(
          restore_handshake(saved.memif_candidate(), inherited.descriptors, is_movable_));
    }
    if (saved.has_memif_client()) {
      if (auto handshake =
              restore_handshake(saved.memif_client(), inherited.descriptors, is_movable_)) {
        client_ = create_memif_connection(*std::move(handshake), context_, get_event_target(),
                                          saved.memif_client().buffer_count());
      }
    } else if (saved.descriptors_size() > 1) {
      client_ =
          create_socket_connection(inherited.take_descriptor(1), *listener_, get_event_target());
    }
    if (saved.has_started_epoch()) {
      started_view_ = View{saved.started_epoch(), saved.started_term()};
    }
    if (client_ == nullptr) {
      return absl::OkStatus();
    }
    partial_record_.assign(saved.partial_input().begin(), saved.partial_input().end());
    output_.assign(saved.output().begin(), saved.output().end());
    output_offset_ = saved.output_offset();
    unanswered_stop_count_ = saved.unanswered_stop_count();
    return watch_client();
  }

 private:
  EventTarget get_event_target() { return {poller_, client_handler_}; }

  absl::Status watch_client() {
    return client_->watch_events((ingress_source_.is_polled() ? 0 : uint32_t{EPOLLIN}) |
                                 (output_.empty() ? 0 : uint32_t{EPOLLOUT}));
  }

  void update_watch() {
    if (!watch_client().ok()) {
      close_client();
    }
  }

  void poll_client() {
    if (client_->may_have_input()) {
      read_input();
    } else {
      ingress_source_.record_read(0, 0, false);
    }
  }

  const FileDescriptor& get_client_socket() const {
    static const FileDescriptor kNoSocket;
    return client_ != nullptr ? client_->get_socket() : kNoSocket;
  }

  // It also clears the timer's event.
  void schedule_probe() {
    const itimerspec setting{.it_value = {.tv_sec = StreamListener::kKeepaliveIntervalS}};
    timerfd_settime(probe_timer_.get_value(), 0, &setting, nullptr);
  }

  // Queues a start record, which holds the view, or else an empty stop record.
  void send_control_record() {
    if (client_ == nullptr) {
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
    watch_client().IgnoreError();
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

  // Reads the current client's input. Returns whether a new client must wait for more of it.
  bool must_defer_replacement() {
    return client_ != nullptr && read_input() &&
           ++replacement_read_count_ < kMaxReadsBeforeReplacement;
  }

  void count_refused_client() {
    ++context_.drop_counts["stream_client_refused"];
    replacement_read_count_ = 0;
  }

  void accept_client() {
    if (!is_memif_ && must_defer_replacement()) {
      return;
    }
    FileDescriptor client = listener_->accept_client(get_client_socket());
    const int error = client.is_open() ? 0 : errno;
    if (error == EACCES) {
      count_refused_client();
    }
    // After a failure such as EMFILE the listener stays readable; wait for the next client instead
    // of spinning.
    const uint32_t events =
        error == 0 || error == EAGAIN || error == EACCES ? EPOLLIN : EPOLLIN | EPOLLET;
    if (events != listener_events_) {
      watch_listener(events).IgnoreError();
    }
    const bool was_awaited = std::exchange(is_awaiting_accept_, false);
    if (client.is_open() && is_memif_) {
      // It replaces an incomplete handshake. The send fails only if the client has closed.
      memif::ServerHandshake handshake(std::move(client), is_movable_);
      handshake.send_hello().IgnoreError();
      watch_candidate(std::move(handshake));
      return;
    }
    if (client.is_open()) {
      replace_client(create_socket_connection(std::move(client), *listener_, get_event_target()));
    }
    if (error == 0 || was_awaited) {
      handlers_.on_egress_resumed();
    }
  }

  memif::ServerHandshake take_candidate() {
    poller_.unwatch_descriptor(candidate_->get_socket());
    return *std::exchange(candidate_, std::nullopt);
  }

  void close_candidate() {
    if (candidate_.has_value()) {
      close_handshake(take_candidate(), context_);
    }
  }

  void watch_candidate(std::optional<memif::ServerHandshake> handshake) {
    close_candidate();
    if (handshake.has_value() &&
        poller_.watch_descriptor(handshake->get_socket(), EPOLLIN, candidate_handler_).ok()) {
      candidate_ = std::move(handshake);
    }
  }

  void serve_candidate() {
    if (!candidate_.has_value() || must_defer_replacement()) {
      return;
    }
    if (const absl::Status status = candidate_->continue_handshake(); !status.ok()) {
      close_candidate();
      count_refused_client();
    } else if (candidate_->is_complete()) {
      replace_client(create_memif_connection(take_candidate(), context_, get_event_target()));
      handlers_.on_egress_resumed();
    }
  }

  void replace_client(std::unique_ptr<StreamConnection> client) {
    close_client();
    client_ = std::move(client);
    update_watch();
    ++client_serial_;
    is_stop_deferred_ = false;
    started_view_.reset();
  }

  void serve_client(uint32_t events) {
    if (client_ != nullptr && (events & EPOLLOUT) != 0) {
      flush_output();
    }
    if (client_ != nullptr && (events & ~EPOLLOUT) != 0) {
      read_input();
    }
  }

  // Returns whether it read anything and the client is still connected.
  bool read_input() {
    std::ranges::copy(partial_record_, buffer_.begin());
    const std::optional<size_t> result =
        client_->receive_bytes(buffer_.subspan(partial_record_.size()));
    if (!result.has_value()) {
      close_client();
      return false;
    }
    const size_t size = *result;
    if (size == 0) {
      ingress_source_.record_read(0, 0, false);
      return false;
    }
    if (size >= kMinHeavyReadSize && !ingress_source_.is_polled()) {
      poller_.retain_event(size >= kMinBlockingReadSize);
    }
    const Bytes input = buffer_.first(partial_record_.size() + size);
    size_t end = 0;
    size_t record_size = 0;
    size_t record_count = 0;
    while (input.size() - end >= kRecordHeaderSize) {
      record_size = load_be32(&input[end]);
      if (record_size > kMaxStreamRecordSize ||
          record_size > input.size() - end - kRecordHeaderSize) {
        break;
      }
      end += kRecordHeaderSize + record_size;
      ++record_count;
    }
    const Bytes remainder = input.subspan(end);
    partial_record_.assign(remainder.begin(), remainder.end());
    deliver_records(input.first(end));
    if (record_size > kMaxStreamRecordSize) {
      close_client();
      return false;
    }
    const bool has_remaining_input = size >= kMinBlockingReadSize && client_->has_input();
    if (has_remaining_input) {
      handlers_.on_unread_ingress();
    }
    ingress_source_.record_read(record_count, size, has_remaining_input);
    return client_ != nullptr;
  }

  // Returns whether all of `output_` is written.
  bool send_output() {
    const std::optional<size_t> size = client_->send_bytes(Bytes(output_).subspan(output_offset_));
    if (!size.has_value()) {
      // A client that has shut down only its input causes no hang-up. Its frames stay readable.
      shutdown(client_->get_socket().get_value(), SHUT_RDWR);
      return false;
    }
    output_offset_ += *size;
    if (output_offset_ == output_.size()) {
      output_.clear();
      output_offset_ = 0;
    }
    return output_.empty();
  }

  void flush_output() {
    if (send_output()) {
      watch_client().IgnoreError();
      handlers_.on_egress_resumed();
    }
  }

  // Counts the records that were partly read or not completely written, so that the next client's
  // stream starts at a record boundary.
  void close_client() {
    if (client_ == nullptr) {
      return;
    }
    const bool has_protocol_error = client_->has_protocol_error();
    client_.reset();
    ingress_source_.stop_polling();
    unanswered_stop_count_ = 0;
    replacement_read_count_ = 0;
    if (!partial_record_.empty() || has_protocol_error) {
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
  AttachmentContext& context_;
  bool is_memif_;
  // Its client must understand start and stop records.
  bool is_movable_;
  AttachmentHandlers handlers_;
  Poller::Handler listener_handler_;
  Poller::Handler client_handler_;
  std::unique_ptr<StreamListener> listener_;
  FileDescriptor probe_timer_;
  Poller::Handler probe_handler_{[this](uint32_t /*events*/) {
    listener_->probe_client(get_client_socket());
    schedule_probe();
  }};
  uint32_t listener_events_ = 0;
  // Egress is blocked for a connection in the listener's queue.
  bool is_awaiting_accept_ = false;
  // A memif connection whose handshake is incomplete.
  std::optional<memif::ServerHandshake> candidate_;
  Poller::Handler candidate_handler_{[this](uint32_t /*events*/) { serve_candidate(); }};
  std::unique_ptr<StreamConnection> client_;
  IngressScheduler::Source ingress_source_{
      context_.ingress_scheduler,
      handlers_.slice_id,
      {std::bind_front(&StreamPort::poll_client, this),
       std::bind_front(&StreamPort::update_watch, this), handlers_.get_commitment}};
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
    const proto::AttachmentSpec& spec, AttachmentContext& context, AttachmentHandlers handlers,
    const InheritedPort* inherited) {
  if (absl::Status status =
          spec.stream().memif() ? context.memif_interrupts.open_context() : absl::OkStatus();
      !status.ok()) {
    return status;
  }
  auto listener = StreamListener::open_listener(spec.stream(), inherited);
  if (!listener.ok()) {
    return listener.status();
  }
  auto attachment =
      std::make_unique<StreamPort>(spec, *std::move(listener), context, std::move(handlers));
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
