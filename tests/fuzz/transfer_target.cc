// The records that one end of a bucket transfer reads. An attachment takes the role of the other
// end, so its frames are the records of the sibling link.
#include <fmt/format.h>

#include "fuzz/fuzz_target.h"
#include "node/test_fabric.h"
#include "packet/frame_builder.h"
#include "shard/sibling_record.h"
#include "zinnia/log.pb.h"

namespace zinnia::fuzz {
namespace {

using proto::BucketTransfer;
using proto::TransferState;

constexpr EndpointId kSiblingId = 13;
constexpr uint64_t kTransferId = 1;

// The first step selects the role instead: the shard is the source if it has kRecord.
enum Action : uint8_t { kRecord, kPhase, kActionCount };

class TransferFabric : public TestFabric {
 public:
  explicit TransferFabric(bool is_source)
      : group_(parse_text<proto::EndpointGroup>(fmt::format(
            R"(members {{ endpoint_id: {} }} members {{ index: 1 endpoint_id: {} }}
               steering {{ modulus: 2 }} bucket_owners: "\0\{}" inside_link_ids: 21
               transfer {{ id: {} {}_index: 1 source_generation: 1 target_generation: 1
                           buckets: "\1" }})",
            placement.vswitch_id(), kSiblingId, is_source ? 0 : 1, kTransferId,
            is_source ? "target" : "source"))) {
    packet_interval = 300us;
    publish_phase(BucketTransfer::PHASE_ARMED);
    set_config(fmt::format(R"(functions {{ id: 1 name: "meter" meter {{}} }}
                              shard {{ vswitch_id: {} steering {{ modulus: 2 }} }})",
                           placement.vswitch_id()));
    publish_placement();
    proto::ControllerMessage message;
    proto::AttachmentUpdate& update = *message.add_attachments() =
        parse_text<proto::AttachmentUpdate>("version: 1 generation: 1 epoch: 1");
    update.set_slice_id(placement.slice_id());
    update.set_attachment_id(kSiblingId);
    const Incarnation incarnation{static_cast<uint8_t>(get_address(0).get_port())};
    update.set_incarnation(incarnation.data(), incarnation.size());
    update.mutable_port()->set_link_id(
        get_sibling_link_id(published_config->spec.shard(), group_, 1));
    update.mutable_port()->set_peer_id(placement.vswitch_id());
    *update.mutable_keys() = create_keys();
    inject_control_message(0, message);
    run_for(2ms);
  }

  void publish_phase(BucketTransfer::Phase phase) {
    group_.set_version(group_.version() + 1);
    group_.mutable_transfer()->set_phase(phase);
    auto message = parse_text<proto::ControllerMessage>(fmt::format(
        "forwarding {{ slice_id: {0} endpoint_id: {1} }}"
        "forwarding {{ slice_id: {0} endpoint_id: {2} epoch: 1 generation: 1 address: {3} }}",
        placement.slice_id(), placement.vswitch_id(), kSiblingId, get_address(0).value));
    *message.mutable_forwarding(0)->mutable_group() = group_;
    for (const size_t node : {1, 2, 3}) {
      inject_control_message(node, message);
    }
  }

 private:
  proto::EndpointGroup group_;
};

std::vector<ByteVector> make_seeds() {
  std::vector<ByteVector> seeds(2);
  const auto add_stage = [](ByteVector& input, TransferState::Stage stage) {
    append_step(input, kRecord,
                view_object(SiblingStageRecord{.stage = static_cast<uint8_t>(stage),
                                               .transfer_id = kTransferId}));
  };
  ByteVector& source = seeds[0];
  append_step(source, kRecord, {});
  add_stage(source, TransferState::STAGE_READY);
  add_stage(source, TransferState::STAGE_CUT_OVER);
  append_step(source, kPhase + kActionCount * int{BucketTransfer::PHASE_FINISHING}, {});

  ByteVector& target = seeds[1];
  append_step(target, kPhase, {});
  add_stage(target, TransferState::STAGE_COPYING);
  append_step(target, kRecord,
              view_object(SiblingEntriesHeader{.transfer_id = kTransferId, .config_version = 2}));
  add_stage(target, TransferState::STAGE_COPIED);
  add_stage(target, TransferState::STAGE_CUT_OVER);
  add_stage(target, TransferState::STAGE_FORWARDING);
  ByteVector record = build_frame({.source = "10.0.0.1", .destination = "192.0.2.1"});
  const SiblingFrameHeader header{.link_id = 21};
  record.insert(record.begin(), view_object(header).begin(), view_object(header).end());
  append_step(target, kRecord, record);
  return seeds;
}

void run_input(Bytes input) {
  const std::vector<Step> steps = parse_steps(input);
  if (steps.empty()) {
    return;
  }
  TransferFabric fabric(steps[0].control % kActionCount == kRecord);
  const auto get_status = [&] { return fabric.build_current_status(1).bucket_transfer(); };
  for (const Step& step : std::span(steps).subspan(1)) {
    const proto::BucketTransferStatus former = get_status();
    if (step.control % kActionCount == kRecord) {
      fabric.inject_frame(step.bytes, kSiblingId);
    } else {
      fabric.publish_phase(static_cast<BucketTransfer::Phase>(step.control / kActionCount %
                                                              BucketTransfer::Phase_ARRAYSIZE));
    }
    fabric.run_for(2ms);
    check_invariant((!former.is_committed() && !former.is_finished()) ||
                        get_status().is_committed() == former.is_committed(),
                    "a reported outcome is final");
  }
  const auto is_input = [&](const ByteVector& seed) { return std::ranges::equal(seed, input); };
  check_invariant(std::ranges::none_of(make_seeds(), is_input) ||
                      (get_status().is_committed() && get_status().is_finished()),
                  "the transfer commits without edits");
  fabric.packet_interval = kNever;
  check_invariant(
      fabric.run_until([&] { return fabric.compute_digest(1) == fabric.compute_digest(2); }, 2s),
      "a backup equals its primary");
}

}  // namespace

const FuzzTarget kTransfersTarget = {"transfers", run_input, make_seeds, 300};

}  // namespace zinnia::fuzz
