// Tunnel input of running nodes: datagrams from a sender without the slice's key, and messages from
// one that has it.
#include <algorithm>

#include "fuzz/fuzz_target.h"
#include "fuzz/tunnel_targets.h"
#include "node/test_fabric.h"
#include "tunnel/cipher/session.h"
#include "tunnel/cipher/slice_cipher.h"
#include "zinnia/gateway.pb.h"

namespace zinnia::fuzz {
namespace {

uint64_t count_drops(const TestFabric& fabric, size_t node) {
  uint64_t total = 0;
  for (const proto::LoadReport report = fabric.get_load_report(node);
       const auto& [name, count] : report.drops()) {
    total += count;
  }
  return total;
}

// The fabric is deterministic, so every instance first sends these datagrams to node 1.
std::vector<ByteVector> record_datagrams(TestFabric& fabric) {
  std::vector<ByteVector> datagrams;
  fabric.filter = [&](size_t, size_t to, Bytes datagram) {
    if (to == 1) {
      datagrams.emplace_back(datagram.begin(), datagram.end());
    }
    return true;
  };
  fabric.run_for(1ms);
  fabric.filter = nullptr;
  fabric.packet_interval = kNever;
  fabric.run_for(1ms);
  return datagrams;
}

// Every input is malformed, forged or replayed, so one fabric serves them all.
void run_datagram_input(Bytes input) {
  static TestFabric fabric;
  static const std::vector<ByteVector> recorded = record_datagrams(fabric);
  const uint64_t drop_count = count_drops(fabric, 1);
  const size_t delivered_count = fabric.delivered.size();
  fabric.inject_datagram(1, {input.begin(), input.end()});
  fabric.run_for(2us);
  check_invariant(count_drops(fabric, 1) > drop_count, "a forged datagram is counted as a drop");
  check_invariant(fabric.delivered.size() == delivered_count, "a forged datagram delivers nothing");
}

std::vector<ByteVector> make_datagram_seeds() {
  TestFabric fabric;
  return record_datagrams(fabric);
}

// Bytes 0 and 1 of `edit` are an offset, byte 2 is an operation, and the others are its operand.
void apply_edit(ByteVector& messages, Bytes edit) {
  ByteReader reader(edit);
  const size_t offset = reader.read_object<uint16_t>() % (messages.size() + 1);
  const int operation = reader.read_object<uint8_t>() % 4;
  const Bytes operand =
      reader.get_remaining().first(std::min<size_t>(reader.get_remaining().size(), 1000));
  if (operation == 0) {
    messages.resize(offset);
    append_bytes(messages, operand);
  }
  for (size_t index = 0;
       operation != 0 && index < std::min(operand.size(), messages.size() - offset); ++index) {
    uint8_t& byte = messages[offset + index];
    byte = operation == 1 ? operand[index] : byte + operand[index] * (operation == 2 ? 1 : -1);
  }
}

// The fabric's private keys follow from the nodes' incarnations.
const Session& get_session(Address local, Address peer) {
  const auto create_key_exchange = [](Address address) {
    return KeyExchange(
        derive_secret(Secret{}, Incarnation{static_cast<uint8_t>(address.get_port())}));
  };
  static std::map<std::pair<Address, Address>, std::unique_ptr<Session>> sessions;
  std::unique_ptr<Session>& session = sessions[{local, peer}];
  if (session == nullptr) {
    session =
        create_key_exchange(local).create_session(create_key_exchange(peer).get_public_key(), 0);
  }
  return *session;
}

// Passes the plaintext of the first frame of `datagram` to `edit_text`, and authenticates the
// result.
ByteVector edit_datagram(Address destination, Bytes datagram,
                         const std::function<void(ByteVector&)>& edit_text) {
  const auto header = load<DatagramHeader>(datagram.data());
  const Address source = Address::from_parts(header.ip, header.port);
  ByteReader reader(datagram.subspan(sizeof(header)));
  FrameHeader frame = read_frame_header(reader);
  const bool is_session = frame.type == FrameHeader::Type::kSession;
  SliceCipher cipher(frame.slice_id, frame.incarnation);
  cipher.update_keys(TestFabric::create_keys());
  ByteVector text;
  append_bytes(text, reader.read_bytes(frame.size + kTagSize));
  const Bytes later_frames = reader.get_remaining();
  const ReceivedFrame received{destination, header, frame, text};
  auto receive_keys = get_session(destination, source).receive_keys;
  const proto::DropReason reason =
      is_session ? receive_keys.decrypt_frame(received) : cipher.decrypt_frame(received);
  check_invariant(reason == proto::DROP_REASON_UNSPECIFIED, "a node's frame is authentic");
  text.resize(frame.size);
  // An edited public key would give the later frames a session that this function cannot derive.
  const size_t kept_size = is_session ? 0 : sizeof(PublicKey);
  ByteVector edited(text.begin() + static_cast<ptrdiff_t>(kept_size), text.end());
  edit_text(edited);
  frame.size = static_cast<uint16_t>(kept_size + edited.size());

  ByteVector result;
  append_object(result, header);
  append_bytes(result, view_object(frame).first(frame.get_wire_size()));
  append_bytes(result, Bytes(text).first(kept_size));
  append_bytes(result, edited);
  result.resize(result.size() + kTagSize);
  SendKeys keys = is_session ? get_session(source, destination).send_keys : cipher.get_send_keys();
  encrypt_frame(keys.select_key(frame.nonce), destination, header,
                MutableBytes(result).subspan(sizeof(header)));
  append_bytes(result, later_frames);
  return result;
}

// Each step edits the datagram after as many as its control byte says. `steps` outlives `fabric`.
void install_edits(TestFabric& fabric, const std::vector<Step>& steps) {
  fabric.filter = [&, step = steps.begin(), skipped_count = 0](size_t, size_t to,
                                                               Bytes datagram) mutable {
    if (step == steps.end() || skipped_count++ < step->control) {
      return true;
    }
    skipped_count = 0;
    fabric.inject_datagram(
        to, edit_datagram(TestFabric::get_address(to), datagram,
                          [&](ByteVector& text) { apply_edit(text, (step++)->bytes); }));
    return false;
  };
}

// Runs a move under traffic, so that attachments, a primary, backups, learners and a former primary
// all receive messages.
void run_message_input(Bytes input) {
  const std::vector<Step> steps = parse_steps(input);
  TestFabric fabric;
  fabric.packet_interval = 200us;
  fabric.packet_size = 64;
  fabric.step_timeout = 10ms;
  install_edits(fabric, steps);
  fabric.run_for(500us);
  const bool is_moved = fabric.move_vswitch({4, 2, 5});
  check_invariant(is_moved || !steps.empty(), "the move succeeds without edits");
  fabric.run_for(500us);
  fabric.packet_interval = kNever;
  fabric.run_for(50ms);
}

// Runs a move that needs a capacity proof. Each step edits a datagram that starts with one of its
// probes or messages, after as many as the control byte says.
void run_capacity_input(Bytes input) {
  const std::vector<Step> steps = parse_steps(input);
  TestFabric fabric;
  fabric.packet_interval = 1ms;
  fabric.packet_size = 400;
  fabric.step_timeout = 100ms;
  fabric.run_for(20ms);
  auto step = steps.begin();
  int skipped_count = 0;
  const auto edit_text = [&](ByteVector& text) {
    ByteReader reader(text);
    const bool is_selected =
        reader.read_object<SliceSectionHeader>().slice_id == SliceSectionHeader::kProbe
            ? reader.read_object<PeerProbe>().type >= PeerProbe::Type::kCapacityLoad
            : reader.read_object<MessageHeader>().type >= MessageType::kCapacityQuery;
    skipped_count += is_selected ? 1 : 0;
    if (step != steps.end() && skipped_count > step->control) {
      skipped_count = 0;
      apply_edit(text, (step++)->bytes);
    }
  };
  fabric.filter = [&](size_t, size_t to, Bytes datagram) {
    fabric.inject_datagram(to, edit_datagram(TestFabric::get_address(to), datagram, edit_text));
    return false;
  };
  fabric.placement.set_needs_capacity_proof(true);
  const bool is_moved = fabric.move_vswitch({4, 2, 5});
  check_invariant((is_moved && skipped_count > 100) || !steps.empty(),
                  "the move proves its paths without edits");
}

// A step's control byte selects a message: the remainder of a division by kMessageTypeCount is its
// type, and the quotient is the number of earlier messages of that type.
class MessageEditor {
 public:
  static constexpr auto kMessageTypeCount = static_cast<size_t>(MessageType::kQuarantine);

  explicit MessageEditor(Bytes input) : steps_(parse_steps(input)) {}

  void edit_message(MessageType type, ByteVector& body) {
    seen_types_.insert(type);
    const size_t control =
        message_counts_[type]++ * kMessageTypeCount + static_cast<size_t>(type) - 1;
    if (const auto step = std::ranges::find(steps_, control, &Step::control);
        step != steps_.end()) {
      apply_edit(body, step->bytes);
    }
  }

  // The steps apply again to the next messages.
  void reset_counts() { message_counts_.clear(); }

  void check_coverage() const {
    for (size_t type = 1; type <= kMessageTypeCount; ++type) {
      check_invariant(seen_types_.contains(static_cast<MessageType>(type)),
                      "message type " + std::to_string(type) + " is sent");
    }
  }

 private:
  std::vector<Step> steps_;
  std::map<MessageType, size_t> message_counts_;
  std::set<MessageType> seen_types_;
};

// Runs a move, a failover in which outputs are rebuilt, one in which they are lost, and a fatal
// fault. The first byte selects the phase in which the edits start.
void run_failover_input(Bytes input) {
  ByteReader reader(input);
  const int first_phase = reader.read_object<uint8_t>() % 3;
  MessageEditor editor(reader.get_remaining());
  TestFabric fabric;
  fabric.step_timeout = 100ms;
  fabric.packet_interval = 500us;
  int phase = 0;
  size_t silent_node = 0;
  fabric.filter = [&](size_t from, size_t to, Bytes datagram) {
    if (from == silent_node && to == 0) {
      return false;
    }
    if (phase < first_phase) {
      return true;
    }
    inject_edited_messages(fabric, to, datagram,
                           std::bind_front(&MessageEditor::edit_message, &editor));
    return false;
  };
  fabric.run_for(2ms);
  fabric.move_vswitch({4, 2, 3});
  for (phase = 1; phase < 3; ++phase) {
    silent_node = phase == 1 ? 4 : 2 + static_cast<size_t>(fabric.get_status(3).committed());
    fabric.packet_interval = 500us;
    fabric.run_for(2ms);
    fabric.packet_interval = kNever;
    fabric.is_paused[silent_node] = true;
    editor.reset_counts();
    if (phase == 2) {
      fabric.relocate_attachment(TestFabric::kIngressId, 6, 2);
    }
    // No packet waits for the paused primary, which lengthens its failure timeout.
    fabric.run_for(kMaxUsableRtt + (phase == 1 ? 100ms : 1200ms));
    fabric.is_paused[std::exchange(silent_node, 0)] = false;
    fabric.run_for(100ms);
  }
  fabric.select_outcome = [outcome = FunctionGuard::Outcome::kFatalFault]() mutable {
    return std::exchange(outcome, FunctionGuard::Outcome::kCompleted);
  };
  fabric.packet_interval = 5ms;
  fabric.run_for(50ms);
  if (input.empty()) {
    editor.check_coverage();
  }
}

std::vector<ByteVector> make_failover_seeds() {
  std::vector<ByteVector> seeds(1);
  // Record lengths in the input from which outputs are rebuilt, and in the log.
  for (const MessageType type : {MessageType::kRangeData, MessageType::kLogData}) {
    const size_t header_size =
        type == MessageType::kRangeData ? sizeof(RangeHeader) : sizeof(LogDataHeader);
    ByteVector& seed = seeds.emplace_back(1, 1);
    for (size_t index = 0; index < 4; ++index) {
      append_step(seed, index * MessageEditor::kMessageTypeCount + static_cast<size_t>(type) - 1,
                  ByteVector{static_cast<uint8_t>(header_size + sizeof(SegmentHeader)), 0, 2, 1});
    }
  }
  for (uint8_t type = 0; type < MessageEditor::kMessageTypeCount; ++type) {
    for (uint8_t offset = 8; offset < 112; offset += 8) {
      append_step(seeds.emplace_back(1, offset), type,
                  ByteVector{offset, 0, 2, 1, 0, 0, 0, 0, 0, 0, 0});
    }
  }
  return seeds;
}

constexpr std::array kTimeMessageTypes{MessageType::kLinkData, MessageType::kWatermarkQuery,
                                       MessageType::kWatermarkReport};

// Runs a policer and a meter until their entries have expired. A step's control byte selects one of
// kTimeMessageTypes, and its bytes edit every such message. A time record precedes each packet.
void run_time_input(Bytes input) {
  const std::vector<Step> steps = parse_steps(input);
  TestFabric fabric;
  fabric.set_config(
      "functions {id: 2 policer {from_inside {packets_per_s: 10}}} "
      "functions {id: 3 meter {idle_timeout_s: 1}}");
  fabric.publish_placement();
  bool has_report = false;
  fabric.filter = [&](size_t, size_t to, Bytes datagram) {
    inject_edited_messages(fabric, to, datagram, [&](MessageType type, ByteVector& body) {
      has_report |= type == MessageType::kWatermarkReport;
      for (const Step& step : steps) {
        if (type == kTimeMessageTypes[step.control % kTimeMessageTypes.size()]) {
          apply_edit(body, step.bytes);
        }
      }
    });
    return false;
  };
  fabric.packet_interval = 300ms;
  fabric.run_for(1500ms);
  check_invariant(has_report || !input.empty(), "a watermark is reported");
}

std::vector<ByteVector> make_time_seeds() {
  std::vector<ByteVector> seeds(1);
  for (size_t type = 0; type < kTimeMessageTypes.size(); ++type) {
    for (uint8_t offset = 16; offset < 72; offset += 4) {
      append_step(seeds.emplace_back(), type, ByteVector{offset, 0, 2, 0xff, 0xff, 0xff, 0x7f});
    }
  }
  return seeds;
}

constexpr int kFirstGatewayKind = proto::GatewayMessage::kQuery;
// lane_target.cc and vxlan_lane_target.cc cover these.
constexpr int kLaneKindCount = 4;

// Numbers the other kinds from zero.
constexpr int get_kind_index(int field_number) {
  return field_number < proto::GatewayMessage::kRestartNotice
             ? field_number - kFirstGatewayKind
             : field_number - proto::GatewayMessage::kRestartNotice +
                   proto::GatewayMessage::kStandbyUpdate - kFirstGatewayKind + 1;
}

constexpr int kGatewayKindCount = get_kind_index(proto::GatewayMessage::kRestartNoticeReply) + 1;

// Runs a move of both attachments, one whose target is lost, a takeover, an outage of the
// vswitch, and the notice of a restart in place. A step's control byte selects a message as in
// MessageEditor, by its kind. Its bytes are appended, and so replace fields.
void run_gateway_input(Bytes input) {
  constexpr size_t kStandby = TestFabric::kNodeCount - 1;
  const std::vector<Step> steps = parse_steps(input);
  std::map<int, int> message_counts;
  bool is_announcement_fatal = false;
  TestFabric fabric;
  fabric.filter = [&](size_t, size_t to, Bytes datagram) {
    inject_edited_messages(fabric, to, datagram, [&](MessageType type, ByteVector& body) {
      proto::GatewayMessage message;
      if (type != MessageType::kGateway ||
          !message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
        return;
      }
      fabric.is_paused[0] |= is_announcement_fatal && message.query().should_announce();
      const int kind = get_kind_index(message.kind_case());
      const int control = message_counts[kind]++ * kGatewayKindCount + kind;
      if (const auto step = std::ranges::find(steps, control, &Step::control);
          step != steps.end()) {
        append_bytes(
            body, Bytes(step->bytes).first(std::min(step->bytes.size(), kMaxUnsplitMessageSize)));
      }
    });
    return false;
  };
  const auto run_until_sent = [&](int kind) {
    const auto count_sent = [&] {
      const auto entry = message_counts.find(get_kind_index(kind));
      return entry == message_counts.end() ? 0 : entry->second;
    };
    fabric.run_until([&, former_count = count_sent()] { return count_sent() > former_count; }, 2s);
    fabric.run_for(20ms);
  };
  fabric.packet_interval = 1ms;
  fabric.path_mtus[0] = {{1, 940}};
  fabric.publish_movable_attachments();
  fabric.run_for(5ms);
  fabric.publish_movable_attachments(kStandby);
  fabric.run_for(30ms);
  fabric.packet_interval = 50ms;
  is_announcement_fatal = true;
  fabric.publish_movable_attachments(0, 1);
  run_until_sent(proto::GatewayMessage::kVerdict);
  is_announcement_fatal = false;
  fabric.is_paused = {};
  fabric.is_paused[kStandby] = true;
  run_until_sent(proto::GatewayMessage::kTakeover);
  fabric.is_paused = {};
  fabric.run_for(100ms);
  for (const size_t node : {1, 2, 3}) {
    fabric.is_paused[node] = true;
  }
  run_until_sent(proto::GatewayMessage::kStandbyLeaseReply);
  fabric.is_paused = {};
  fabric.announce_restart();
  fabric.run_for(20ms);
  check_invariant(
      !input.empty() ||
          std::ssize(message_counts) ==
              proto::GatewayMessage::descriptor()->oneof_decl(0)->field_count() - kLaneKindCount,
      "every kind of gateway message is sent");
}

// Encodings of `field` that each set one scalar field, at any depth, to an extreme value.
std::vector<std::string> list_extreme_fields(const google::protobuf::FieldDescriptor& field) {
  std::vector<std::string> encodings;
  if (field.message_type() != nullptr) {
    for (int index = 0; index < field.message_type()->field_count(); ++index) {
      for (const std::string& inner : list_extreme_fields(*field.message_type()->field(index))) {
        google::protobuf::UnknownFieldSet fields;
        fields.AddLengthDelimited(field.number(), inner);
        fields.SerializeToString(&encodings.emplace_back());
      }
    }
    return encodings;
  }
  for (const uint64_t value : {uint64_t{1} << 63, (uint64_t{1} << 63) - 1, uint64_t{1000}}) {
    google::protobuf::UnknownFieldSet fields;
    field.type() == google::protobuf::FieldDescriptor::TYPE_FIXED64
        ? fields.AddFixed64(field.number(), value)
        : fields.AddVarint(field.number(), value);
    fields.SerializeToString(&encodings.emplace_back());
  }
  return encodings;
}

std::vector<ByteVector> make_gateway_seeds() {
  std::vector<ByteVector> seeds(1);
  const google::protobuf::Descriptor& descriptor = *proto::GatewayMessage::descriptor();
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const int number = descriptor.field(index)->number();
    if (number >= proto::GatewayMessage::kLaneReport &&
        number < proto::GatewayMessage::kRestartNotice) {
      continue;
    }
    for (const std::string& encoding : list_extreme_fields(*descriptor.field(index))) {
      const size_t kind =
          number >= kFirstGatewayKind ? get_kind_index(number) : seeds.size() % kGatewayKindCount;
      ByteVector& seed = seeds.emplace_back();
      for (const size_t message_index : {0, 1, 2, 3, 4, 5}) {
        append_step(seed, message_index * kGatewayKindCount + kind, view_string(encoding));
      }
    }
  }
  return seeds;
}

std::vector<ByteVector> make_message_seeds() {
  std::vector<ByteVector> seeds(1);
  for (uint8_t index = 0; index < 200; ++index) {
    const ByteVector edit = {
        static_cast<uint8_t>(4 + index % 13 * 8), 0, index, 0xff, 0xff, 0xff, 0xff};
    append_step(seeds.emplace_back(), index, edit);
    append_step(seeds.back(), index % 7, edit);
  }
  return seeds;
}

}  // namespace

void inject_edited_messages(TestFabric& fabric, size_t to, Bytes datagram,
                            const std::function<void(MessageType, ByteVector&)>& edit_message) {
  ByteReader frames(datagram.subspan(sizeof(DatagramHeader)));
  const bool is_session = read_frame_header(frames).type == FrameHeader::Type::kSession;
  const auto edit_sections = [&](ByteVector& text) {
    ByteReader sections(text);
    ByteVector result;
    append_bytes(result,
                 sections.read_bytes(is_session ? 0 : sizeof(SessionOffer) - sizeof(PublicKey)));
    while (!sections.is_empty()) {
      auto header = sections.read_object<SliceSectionHeader>();
      if (header.slice_id == SliceSectionHeader::kProbe) {
        return;
      }
      ByteVector messages;
      for (ByteReader reader(sections.read_bytes(header.size)); !reader.is_empty();) {
        const auto [type, size] = reader.read_object<MessageHeader>();
        ByteVector body;
        append_bytes(body, reader.read_bytes(size));
        edit_message(type, body);
        append_object(messages, MessageHeader{type, static_cast<uint16_t>(body.size())});
        append_bytes(messages, body);
      }
      header.size = static_cast<uint16_t>(messages.size());
      append_object(result, header);
      append_bytes(result, messages);
    }
    text = std::move(result);
  };
  fabric.inject_datagram(to, edit_datagram(TestFabric::get_address(to), datagram, edit_sections));
}

const FuzzTarget kDatagramsTarget = {"datagrams", run_datagram_input, make_datagram_seeds, 20000};
const FuzzTarget kMessagesTarget = {"messages", run_message_input, make_message_seeds, 500};
const FuzzTarget kCapacityTarget = {"capacity", run_capacity_input, make_message_seeds, 50};
const FuzzTarget kFailoversTarget = {"failovers", run_failover_input, make_failover_seeds, 200};
const FuzzTarget kTimesTarget = {"times", run_time_input, make_time_seeds, 40};
const FuzzTarget kGatewaysTarget = {"gateways", run_gateway_input, make_gateway_seeds, 40};

}  // namespace zinnia::fuzz
