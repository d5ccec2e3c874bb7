// An update that changes no setting of an attachment leaves its port open.
#include <gtest/gtest.h>

#include "gateway/test_gateway.h"

namespace zinnia::port_identity_test {
namespace {

class PortIdentityTest : public testing::Test, public TestGateway {
 protected:
  PortIdentityTest() : TestGateway(false) {}

  size_t close_count = 0;

 private:
  void close_attachment(EndpointId) override { ++close_count; }
};

TEST_F(PortIdentityTest, NoOptionalKeyWithItsDefaultClosesThePort) {
  const google::protobuf::Descriptor& descriptor = *proto::AttachmentSpec::descriptor();
  const proto::AttachmentSpec original = update.spec();
  size_t key_count = 0;
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const google::protobuf::FieldDescriptor& field = *descriptor.field(index);
    if (!field.has_optional_keyword()) {
      continue;
    }
    ++key_count;
    // Every such key is a varint.
    google::protobuf::UnknownFieldSet fields;
    fields.AddVarint(field.number(), 0);
    std::string encoded;
    ASSERT_TRUE(fields.SerializeToString(&encoded));
    ASSERT_TRUE(update.mutable_spec()->MergeFromString(encoded));
    ASSERT_TRUE(proto::AttachmentSpec::GetReflection()->HasField(update.spec(), &field));
    publish_update();
    run_network();
    *update.mutable_spec() = original;
    publish_update();
    run_network();
    EXPECT_EQ(close_count, 0) << field.name();
  }
  EXPECT_GE(key_count, 2);
}

TEST_F(PortIdentityTest, AKeyOfALaterReleaseDoesNotCloseThePort) {
  proto::AttachmentSpec::GetReflection()
      ->MutableUnknownFields(update.mutable_spec())
      ->AddVarint(9999, 0);
  publish_update();
  EXPECT_EQ(close_count, 0);
}

TEST_F(PortIdentityTest, AnotherAddressClosesThePort) {
  update.mutable_spec()->mutable_stream()->set_listen("unix:/run/other");
  publish_update();
  EXPECT_EQ(close_count, 1);
}

}  // namespace
}  // namespace zinnia::port_identity_test
