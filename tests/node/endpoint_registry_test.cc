#include "node/endpoint_registry.h"

#include <gtest/gtest.h>

#include "node/test_fabric.h"

namespace zinnia::endpoint_registry_test {
namespace {

class SilentHost : public Host {
 public:
  void send_datagrams(Address, Bytes, size_t) override {}
  absl::Status open_attachment(EndpointId, const proto::AttachmentSpec&) override { return {}; }
  void close_attachment(EndpointId) override {}
  EgressResult write_egress(EndpointId, Bytes) override { return EgressResult::kDown; }
  void send_report(proto::SwitchMessage) override {}
};

class EndpointRegistryTest : public testing::Test {
 protected:
  // Version 1 puts the attachment on this switch, and any other version on another.
  static proto::AttachmentUpdate create_update(EndpointId id, uint64_t version) {
    proto::AttachmentUpdate update;
    update.set_slice_id(1);
    update.set_attachment_id(id);
    update.set_version(version);
    update.set_incarnation(std::string(sizeof(Incarnation), version == 1 ? '\0' : 'x'));
    *update.mutable_keys() = TestFabric::create_keys();
    return update;
  }

  SilentHost host;
  HeapPageAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{}, allocator, [](Address, Bytes, size_t) {}};
  PeerMonitor monitor{scheduler, outbox, 30ms};
  SwitchContext context{{}, {}, 30ms, allocator, scheduler, outbox, monitor};
  proto::SwitchMessage report;
  EndpointRegistry registry{context, host, report};
};

TEST_F(EndpointRegistryTest, ReportsTheLastAttachmentOfEachFormerAddress) {
  const auto open_and_close = [&](EndpointId id, const std::string& tap_name, bool closes = true) {
    proto::AttachmentUpdate update = create_update(id, 1);
    update.mutable_spec()->mutable_tap()->set_name(tap_name);
    registry.apply_update(update);
    if (closes) {
      registry.apply_update(create_update(id, 2));
    }
  };
  const auto list_former_ids = [&] {
    proto::SwitchMessage message;
    registry.get_served_addresses().add_former_attachments(message);
    std::vector<EndpointId> ids;
    std::ranges::transform(message.former_attachments(), std::back_inserter(ids),
                           &proto::AttachmentStatus::attachment_id);
    return ids;
  };
  open_and_close(1, "first");
  open_and_close(2, "second");
  open_and_close(3, "first");
  open_and_close(4, "second", /*closes=*/false);
  EXPECT_EQ(list_former_ids(), std::vector<EndpointId>{3});
  for (EndpointId id = 5; id < 5 + ServedAddresses::kMaxFormerCount; ++id) {
    open_and_close(id, std::to_string(id));
  }
  EXPECT_EQ(list_former_ids().front(), 5);
}

TEST_F(EndpointRegistryTest, KeepsTheCountersOfTheLatestFormerEndpointsOnly) {
  constexpr EndpointId kLastId = 3 * EndpointRegistry::kMaxFormerEndpoints;
  registry.apply_update(create_update(1, 1));
  for (EndpointId id = 2; id <= kLastId; ++id) {
    registry.apply_update(create_update(id, 1));
    registry.apply_update(create_update(id, 2));
  }
  EXPECT_EQ(registry.get_counter_records().size(), EndpointRegistry::kMaxFormerEndpoints + 1);
  EXPECT_TRUE(registry.get_counter_records().contains(kLastId));
  EXPECT_NE(registry.find_attachment(1), nullptr);
  registry.apply_update(create_update(2, 1));
  EXPECT_EQ(registry.find_attachment(2), nullptr);
  // OPS-524: counters that restart at zero have another generation.
  proto::AttachmentUpdate update = create_update(2, 1);
  update.set_version(3);
  registry.apply_update(update);
  EXPECT_EQ(registry.get_counter_records().at(1).build_statistics(1).counter_generation(), 0);
  EXPECT_GT(registry.get_counter_records().at(2).build_statistics(2).counter_generation(), 0);
}

TEST_F(EndpointRegistryTest, ASliceSkipsAnUnknownMessageAndReadsAMoveNotice) {
  registry.apply_update(create_update(1, 1));
  HostedSlice& slice = *registry.find_slice_of(1);
  ByteVector messages;
  append_object(messages, MessageHeader{MessageType{999}, sizeof(uint32_t)});
  append_object(messages, UINT32_MAX);
  append_object(messages, MessageHeader{MessageType::kMoveNotice, sizeof(MoveNotice)});
  append_object(messages, MoveNotice{.full_queue_lifetime_ms = 1000});
  const Time now = 10s;
  ASSERT_FALSE(slice.get_context().moves.has_full_queue(now));
  EXPECT_FALSE(slice.handle_messages(messages, Address{1}, now));
  EXPECT_TRUE(slice.get_context().moves.has_full_queue(now));
}

TEST_F(EndpointRegistryTest, DeletionFreesTheCountersAndIsFinal) {
  proto::AttachmentUpdate deletion = create_update(1, 0);
  deletion.set_deleted(true);
  registry.apply_update(create_update(1, 1));
  registry.apply_update(deletion);
  registry.apply_update(create_update(1, 1));
  EXPECT_TRUE(registry.get_counter_records().empty());
  EXPECT_EQ(registry.find_slice(1), nullptr);
}

}  // namespace
}  // namespace zinnia::endpoint_registry_test
