// Tunnel input of running nodes: datagrams from a sender without the slice's key, and messages from
// one that has it.
#include <algorithm>

#include "fuzz/fuzz_target.h"
#include "link/session.h"
#include "link/slice_cipher.h"
#include "node/test_fabric.h"

namespace zinnia::fuzz {
namespace {

constexpr size_t kHeadersSize = sizeof(DatagramHeader) + sizeof(FrameHeader);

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
std::unique_ptr<Session> create_session(Address local, Address peer) {
  const auto create_key_exchange = [](Address address) {
    return KeyExchange(
        derive_secret(Secret{}, Incarnation{static_cast<uint8_t>(address.get_port())}));
  };
  return create_key_exchange(local).create_session(create_key_exchange(peer).get_public_key(), 0);
}

// Applies `edit` to the plaintext of the first frame of `datagram`, and authenticates the result.
ByteVector edit_datagram(Address destination, Bytes datagram, Bytes edit) {
  const auto header = load<DatagramHeader>(datagram.data());
  const Address source = Address::from_parts(header.ip, header.port);
  auto frame = load<FrameHeader>(&datagram[sizeof(header)]);
  const bool is_session = frame.slice_id == FrameHeader::kSession;
  SliceCipher cipher(frame.slice_id, header.incarnation);
  cipher.update_keys(TestFabric::create_keys());
  ByteVector text;
  append_bytes(text, datagram.subspan(kHeadersSize, frame.size + kTagSize));
  const ReceivedFrame received{destination, header, frame, text};
  const proto::DropReason reason =
      is_session ? create_session(destination, source)->receive_keys.decrypt_frame(received)
                 : cipher.decrypt_frame(received);
  check_invariant(reason == proto::DROP_REASON_UNSPECIFIED, "a node's frame is authentic");
  text.resize(frame.size);
  // An edited public key would give the later frames a session that this function cannot derive.
  const size_t kept_size = is_session ? 0 : sizeof(PublicKey);
  ByteVector edited(text.begin() + static_cast<ptrdiff_t>(kept_size), text.end());
  apply_edit(edited, edit);
  frame.size = static_cast<uint32_t>(kept_size + edited.size());

  ByteVector result;
  append_object(result, header);
  append_object(result, frame);
  append_bytes(result, Bytes(text).first(kept_size));
  append_bytes(result, edited);
  result.resize(result.size() + kTagSize);
  SendKeys keys =
      is_session ? create_session(source, destination)->send_keys : cipher.get_send_keys();
  encrypt_frame(keys.select_key(frame.nonce), destination, header,
                MutableBytes(result).subspan(sizeof(header)));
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
    fabric.inject_datagram(to,
                           edit_datagram(TestFabric::get_address(to), datagram, (step++)->bytes));
    return false;
  };
}

// Runs a move under traffic, so that attachments, a primary, backups, learners and a former primary
// all receive messages.
void run_message_input(Bytes input) {
  const std::vector<Step> steps = parse_steps(input);
  TestFabric fabric(1, {}, NodeOptions{}.max_copied_bytes_per_s);
  fabric.packet_interval = 200us;
  fabric.packet_size = 64;
  fabric.step_timeout = 3ms;
  install_edits(fabric, steps);
  fabric.run_for(500us);
  const bool is_moved = fabric.move_vswitch({4, 2, 5});
  check_invariant(is_moved || !steps.empty(), "the move succeeds without edits");
  fabric.run_for(500us);
  fabric.packet_interval = kNever;
  fabric.run_for(50ms);
}

// Seals an armed move and sends no proposal. The edits start with the notices of the replicas'
// vote.
void run_seal_input(Bytes input) {
  constexpr Epoch kSealEpoch = 100;
  const std::vector<Step> steps = parse_steps(input);
  TestFabric fabric;
  fabric.packet_interval = kNever;
  check_invariant(fabric.copy_state({4, 2, 5}), "the copy succeeds");
  fabric.placement.set_phase(proto::Placement::PHASE_SEALING);
  fabric.placement.set_seal_epoch(kSealEpoch);
  fabric.placement.set_fallback_epoch(kSealEpoch + 1);
  fabric.publish_placement();
  fabric.run_for(499ms);
  install_edits(fabric, steps);
  fabric.run_for(150ms);
  check_invariant(fabric.get_status(1).log_epoch() == kSealEpoch + 1 || !steps.empty(),
                  "the fallback starts without edits");
}

std::vector<ByteVector> make_seal_seeds() {
  std::vector<ByteVector> seeds(1);
  for (uint8_t offset = 0; offset < 160; ++offset) {
    append_step(seeds.emplace_back(), offset % 40, ByteVector{offset, 0, 2, 1});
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

const FuzzTarget kDatagramsTarget = {"datagrams", run_datagram_input, make_datagram_seeds, 20000};
const FuzzTarget kMessagesTarget = {"messages", run_message_input, make_message_seeds, 500};
const FuzzTarget kSealsTarget = {"seals", run_seal_input, make_seal_seeds, 200};

}  // namespace zinnia::fuzz
