#pragma once

#include "link/test_network.h"
#include "stream/stream_receiver.h"
#include "stream/stream_sender.h"

namespace zinnia {

// A stream in a slice of its own, from the switch `from` to the next one. Its records are timed.
class TestStream {
 public:
  static constexpr size_t kRecordSize = 1000;

  TestStream(TestNetwork& network, size_t from, TrafficClass traffic_class)
      : network_(network),
        from_(from),
        slice_id_(network[from].ciphers.size() + 1),
        sender_(send_queue_, 0, traffic_class) {
    for (const size_t index : {from, from + 1}) {
      network[index].add_slice(slice_id_);
      network[index].handlers[slice_id_] = std::bind_front(&TestStream::handle_message, this);
    }
    watch_ = network[from].watch_peer(from + 1, slice_id_);
  }

  void queue_bytes(size_t byte_count) { queue_bytes(byte_count, network_.now); }
  // The records' delay counts from `scheduled_time`.
  void queue_bytes(size_t byte_count, Time scheduled_time) {
    ByteVector body(kRecordSize - kRecordHeaderSize);
    store(body.data(), scheduled_time);
    for (size_t index = 0; index < byte_count / kRecordSize; ++index) {
      send_queue_.append_record(body);
    }
    send_task_.wake();
  }

  // Queues one record per `interval` from now on.
  void start_traffic(Duration interval) {
    interval_ = interval;
    traffic_task_.wake();
  }

  StreamSender& get_sender() { return sender_; }
  void restart_sender() { sender_.restart_stream(sender_.get_consumed()); }
  uint64_t get_delivered_bytes() const { return receiver_.get_position(); }
  uint64_t count_undelivered_bytes() const { return send_queue_.get_end() - get_delivered_bytes(); }
  bool is_delivered() const { return count_undelivered_bytes() == 0; }

  Duration ack_delay{};
  // Of each delivered record.
  std::vector<float> delays_ms;
  double max_delay_ms = 0;
  size_t ack_count = 0;

 private:
  void handle_message(MessageType type, Bytes body, Time now) {
    const ByteReader reader(body.subspan(sizeof(slice_id_)));
    if (const auto ack = parse_ack(reader); type == MessageType::kLinkAck && ack.has_value()) {
      sender_.handle_ack(*ack, now);
      send_queue_.trim(sender_.get_consumed());
      ++ack_count;
      send_task_.wake();
    } else if (const auto segment = parse_segment(reader)) {
      receiver_.receive_segment(receiver_.get_sender(1, {}), *segment, ack_delay, now);
      receive_task_.wake();
    }
  }

  Time send_records(Time now) {
    sender_.set_destination({network_[from_].get_writer(from_ + 1, slice_id_),
                             MessageType::kLinkData, view_object(slice_id_)});
    sender_.release_output(send_queue_.get_end());
    sender_.transmit_stream(now);
    return sender_.get_due_time();
  }

  Time receive_records(Time now) {
    for (RecordBatch batch; receiver_.peek_records(1, batch); receiver_.consume_batch(batch)) {
      delays_ms.push_back(static_cast<float>((now - load<Time>(batch.bodies[0].data())) / 1.0ms));
      max_delay_ms = std::max<double>(max_delay_ms, delays_ms.back());
    }
    receive_queue_.trim(receiver_.get_position());
    return receiver_.send_acks(receiver_.get_position(), now, [&](const auto&, Bytes ack) {
      network_[from_ + 1]
          .get_writer(from_, slice_id_)
          .send_message(MessageType::kLinkAck, view_object(slice_id_), ack);
    });
  }

  TestNetwork& network_;
  size_t from_;
  SliceId slice_id_;
  HeapPageAllocator allocator_;
  ByteQueue send_queue_{allocator_, 0};
  ByteQueue receive_queue_{allocator_, 0};
  StreamSender sender_;
  StreamReceiver receiver_{receive_queue_, 1 << 30};
  PeerMonitor::Watch watch_;
  Duration interval_{};
  Task send_task_{network_[from_].scheduler, Priority::kForeground,
                  [this](Time now) { return send_records(now); }};
  Task receive_task_{network_[from_ + 1].scheduler, Priority::kForeground,
                     [this](Time now) { return receive_records(now); }};
  Task traffic_task_{network_[from_].scheduler, Priority::kRelease, [this](Time now) {
                       queue_bytes(kRecordSize);
                       return now + interval_;
                     }};
};

}  // namespace zinnia
