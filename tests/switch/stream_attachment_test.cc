#include "gateway/port/stream/stream_port.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "switch/stream_client.h"
#include "transport/loop_runner.h"

namespace zinnia::stream_attachment_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class StreamAttachmentTest : public SocketDirectoryTest {
 protected:
  absl::StatusOr<std::unique_ptr<AttachmentPort>> open_attachment() {
    proto::AttachmentSpec spec;
    spec.mutable_stream()->set_listen(address);
    return create_attachment(
        spec, context,
        {
            .on_ingress = [this](Bytes records) { append_bytes(ingress, records); },
            .on_drop = [this](proto::DropReason reason) { drops.push_back(reason); },
            .on_egress_resumed = [this] { ++resume_count; },
        });
  }

  // Handles the events that are ready, which on a unix socket are all that the test has caused.
  void dispatch_ready_events() {
    while (poller.wait_for_events(0s)) {
      poller.dispatch_events();
    }
  }

  [[nodiscard]] bool dispatch_until(const std::function<bool()>& condition) {
    const Time deadline = read_clock() + kTestTimeout;
    while (!condition() && read_clock() < deadline) {
      poller.wait_for_events(1ms);
      poller.dispatch_events();
    }
    return condition();
  }

  // Writes batches of 1,000-byte frames until `attachment` blocks. Returns what it accepted.
  static ByteVector write_until_blocked(AttachmentPort& attachment) {
    ByteVector accepted;
    while (true) {
      ByteVector batch;
      for (size_t index = 0; index < 100; ++index) {
        append_bytes(batch, make_record(1000, accepted.size() / 1004 + index));
      }
      if (const EgressResult result = attachment.write_egress(batch);
          result != EgressResult::kWritten) {
        EXPECT_EQ(result, EgressResult::kBlocked);
        return accepted;
      }
      append_bytes(accepted, batch);
    }
  }

  std::string path = directory + "/port.sock";
  std::string address = "unix:" + path;
  Poller poller;
  TaskQueue tasks{poller};
  AttachmentContext context{poller, tasks};
  ByteVector ingress;
  std::vector<proto::DropReason> drops;
  int resume_count = 0;
};

TEST_F(StreamAttachmentTest, DeliversOnlyWholeRecords) {
  const auto attachment = open_attachment().value();
  StreamClient client(address);
  const ByteVector record = make_record(60, 1);
  for (const uint8_t& byte : record) {
    ASSERT_TRUE(ingress.empty());
    client.send_bytes({&byte, 1});
    dispatch_ready_events();
  }
  EXPECT_EQ(ingress, record);
}

class PolledSocketTest : public StreamAttachmentTest {
 protected:
  void SetUp() override {
    for (int count = 0; count < 100 && !clock.has_polled_port(); ++count) {
      for (int index = 0; index < 10; ++index) {
        client->send_bytes(record);
      }
      clock.run_batch();
      dispatch_ready_events();
    }
    ASSERT_TRUE(clock.has_polled_port());
    ingress.clear();
  }

  const ByteVector record = make_record(60, 1);
  std::unique_ptr<AttachmentPort> attachment = open_attachment().value();
  std::optional<StreamClient> client{address};
  PollingClock clock{context.ingress_scheduler};
};

TEST_F(PolledSocketTest, InputCausesNoEventUntilTheSocketHasBeenIdle) {
  client->send_bytes(record);
  EXPECT_FALSE(poller.wait_for_events(0s));
  clock.run_batch();
  EXPECT_EQ(std::exchange(ingress, {}), record);
  clock.run_batch(1s);
  EXPECT_FALSE(clock.has_polled_port());
  client->send_bytes(record);
  dispatch_ready_events();
  EXPECT_EQ(ingress, record);
}

TEST_F(PolledSocketTest, BlockedOutputResumes) {
  const ByteVector accepted = write_until_blocked(*attachment);
  ASSERT_TRUE(dispatch_until([&] { return client->read_input().size() == accepted.size(); }));
  EXPECT_TRUE(client->read_input() == accepted);
  EXPECT_TRUE(clock.has_polled_port());
}

TEST_F(PolledSocketTest, AClosedClientIsReadToItsEndAndItsSuccessorIsWatched) {
  client->send_bytes(record);
  client.reset();
  clock.run_batch();
  clock.run_batch();
  EXPECT_EQ(std::exchange(ingress, {}), record);
  EXPECT_FALSE(attachment->get_state().has_client());
  EXPECT_FALSE(clock.has_polled_port());
  client.emplace(address);
  client->send_bytes(record);
  dispatch_ready_events();
  EXPECT_EQ(ingress, record);
}

TEST_F(StreamAttachmentTest, AClientThatRefusesOutputIsClosedAfterItsInput) {
  const auto attachment = open_attachment().value();
  StreamClient client(address);
  dispatch_ready_events();
  client.shut_down_input();
  client.send_bytes(make_record(60, 1));
  attachment->set_mode(PortMode::kActive, {1, 0}, read_clock());
  for (int count = 0; poller.wait_for_events(0s); ++count) {
    ASSERT_LT(count, 10);
    poller.dispatch_events();
  }
  EXPECT_EQ(ingress, make_record(60, 1));
  EXPECT_FALSE(attachment->get_state().has_client());
}

TEST_F(StreamAttachmentTest, ReportsOutputThatTheClientHasNotRead) {
  const auto attachment = open_attachment().value();
  StreamClient client(address);
  dispatch_ready_events();
  attachment->write_egress(make_record(1000, 1));
  EXPECT_GE(attachment->get_state().backlog_size, 1000);
  client.read_input();
  EXPECT_EQ(attachment->get_state().backlog_size, 0);
}

TEST_F(StreamAttachmentTest, CarriesFramesOverTcp) {
  // A bound socket with SO_REUSEADDR that does not listen reserves a free port for the attachment.
  const FileDescriptor reservation(socket(AF_INET, SOCK_STREAM, 0));
  set_socket_option(reservation, SOL_SOCKET, SO_REUSEADDR, 1);
  sockaddr_in local = convert_address(parse_address("127.0.0.1:0").value());
  socklen_t size = sizeof(local);
  ASSERT_EQ(bind(reservation.get_value(), reinterpret_cast<sockaddr*>(&local), size), 0);
  getsockname(reservation.get_value(), reinterpret_cast<sockaddr*>(&local), &size);
  address = "127.0.0.1:" + std::to_string(ntohs(local.sin_port));

  const auto attachment = open_attachment().value();
  StreamClient client(address);
  client.send_bytes(make_record(1514, 1));
  ASSERT_TRUE(dispatch_until([&] { return ingress == make_record(1514, 1); }));
  const ByteVector expected = write_until_blocked(*attachment);
  EXPECT_TRUE(dispatch_until([&] { return client.read_input() == expected; }));
}

TEST_F(StreamAttachmentTest, ResumesAfterPartialWrite) {
  const auto attachment = open_attachment().value();
  EXPECT_EQ(attachment->write_egress(make_record(60, 1)), EgressResult::kDown);
  StreamClient client(address);
  dispatch_ready_events();
  // A new client changes the port's state.
  EXPECT_EQ(std::exchange(resume_count, 0), 1);
  const ByteVector expected = write_until_blocked(*attachment);
  EXPECT_EQ(resume_count, 0);
  ASSERT_TRUE(dispatch_until([&] { return client.read_input() == expected; }));
  EXPECT_EQ(resume_count, 1);
  EXPECT_EQ(attachment->write_egress(make_record(60, 1)), EgressResult::kWritten);
}

TEST_F(StreamAttachmentTest, ContinuesAPartialWriteBeforeTheSocketIsReportedWritable) {
  const auto attachment = open_attachment().value();
  StreamClient client(address);
  dispatch_ready_events();
  ByteVector expected = write_until_blocked(*attachment);
  client.read_input();
  ASSERT_EQ(attachment->write_egress(make_record(60, 1)), EgressResult::kWritten);
  append_bytes(expected, make_record(60, 1));
  dispatch_ready_events();
  EXPECT_TRUE(client.read_input() == expected);
}

TEST_F(StreamAttachmentTest, EgressWaitsForAClientThatIsNotYetAccepted) {
  const auto attachment = open_attachment().value();
  const StreamClient client(address);
  EXPECT_EQ(attachment->write_egress(make_record(60, 1)), EgressResult::kBlocked);
  dispatch_ready_events();
  EXPECT_EQ(resume_count, 1);
  EXPECT_EQ(attachment->write_egress(make_record(60, 1)), EgressResult::kWritten);
}

TEST_F(StreamAttachmentTest, OversizedLengthClosesConnection) {
  const auto attachment = open_attachment().value();
  StreamClient client(address);
  ByteVector input = make_record(kMaxStreamRecordSize, 1);
  const ByteVector expected = input;
  append_bytes(input, Bytes(make_record(kMaxStreamRecordSize + 1, 2)).first(10));
  client.send_bytes(input);
  dispatch_ready_events();
  EXPECT_TRUE(ingress == expected);
  EXPECT_THAT(drops, ElementsAre(proto::DROP_REASON_MALFORMED));
  EXPECT_TRUE(client.is_closed());
}

TEST_F(StreamAttachmentTest, NewClientStartsAtRecordBoundaryAndDropsAreCounted) {
  const auto attachment = open_attachment().value();
  StreamClient first(address);
  dispatch_ready_events();
  const size_t accepted_count = write_until_blocked(*attachment).size() / 1004;
  StreamClient second(address);
  ByteVector expected = make_record(60, 1);
  first.send_bytes(expected);
  first.send_bytes(Bytes(expected).first(20));
  second.send_bytes(make_record(70, 2));
  dispatch_ready_events();

  append_bytes(expected, make_record(70, 2));
  EXPECT_EQ(ingress, expected);
  EXPECT_TRUE(first.is_closed());
  EXPECT_EQ(std::ranges::count(drops, proto::DROP_REASON_MALFORMED), 1);
  EXPECT_EQ(std::ranges::count(drops, proto::DROP_REASON_ATTACHMENT_DOWN),
            accepted_count - first.read_input().size() / 1004);
  // Once for each client, and once for the discarded output.
  EXPECT_EQ(resume_count, 3);
  EXPECT_EQ(attachment->write_egress(make_record(80, 3)), EgressResult::kWritten);
  EXPECT_EQ(second.read_input(), make_record(80, 3));
}

TEST_F(StreamAttachmentTest, KeepsInputOfClientThatClosed) {
  const auto attachment = open_attachment().value();
  {
    StreamClient client(address);
    dispatch_ready_events();
    client.send_bytes(make_record(60, 1));
  }
  EXPECT_EQ(attachment->write_egress(make_record(60, 2)), EgressResult::kDown);
  dispatch_ready_events();
  EXPECT_EQ(ingress, make_record(60, 1));
}

TEST_F(StreamAttachmentTest, ReplacesStaleSocketAndRemovesItsOwn) {
  const sockaddr_un stale = make_unix_address(path);
  ASSERT_EQ(bind(FileDescriptor(socket(AF_UNIX, SOCK_STREAM, 0)).get_value(),
                 reinterpret_cast<const sockaddr*>(&stale), sizeof(stale)),
            0);
  EXPECT_TRUE(open_attachment().ok());
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(StreamAttachmentTest, LeavesLiveSocketAndItsClientAlone) {
  const auto attachment = open_attachment().value();
  StreamClient client(address);
  EXPECT_THAT(open_attachment().status().ToString(), HasSubstr("Address already in use"));
  dispatch_ready_events();
  EXPECT_FALSE(client.is_closed());
  EXPECT_TRUE(std::filesystem::is_socket(path));
}

TEST_F(StreamAttachmentTest, OtherUsersCannotConnectWhateverTheUmask) {
  const mode_t original_mask = umask(0);
  const auto attachment = open_attachment().value();
  umask(original_mask);
  EXPECT_EQ(std::filesystem::status(path).permissions() & std::filesystem::perms::others_all,
            std::filesystem::perms::none);
}

TEST_F(StreamAttachmentTest, LeavesRegularFileAlone) {
  std::ofstream(path) << "data";
  EXPECT_THAT(open_attachment().status().ToString(), HasSubstr(path));
  EXPECT_EQ(std::filesystem::file_size(path), 4);
}

}  // namespace
}  // namespace zinnia::stream_attachment_test
