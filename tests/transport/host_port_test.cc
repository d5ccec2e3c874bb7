#include "transport/host_port.h"

#include <gtest/gtest.h>

namespace zinnia::host_port_test {
namespace {

TEST(HostPort, RoundTripsNamesAndAddresses) {
  for (const char* text : {"127.0.0.1:80", "controller-1.example:65535", "[::1]:0"}) {
    EXPECT_EQ(format_host_port(parse_host_port(text).value()), text);
  }
}

TEST(HostPort, RejectsMalformedText) {
  for (const char* text : {"", "host", ":80", "host:", "host:65536", "host:-1", "host:8x", "::1:80",
                           "two words:80", "[]:80"}) {
    EXPECT_FALSE(parse_host_port(text).ok()) << text;
  }
}

TEST(HostPort, ParsesListOfDistinctAddresses) {
  const std::vector<HostPort> expected{{"a", 1}, {"b", 2}};
  EXPECT_EQ(parse_host_port_list("a:1, b:2").value(), expected);
  for (const char* text : {"", "a:1,", "a:1,a:1"}) {
    EXPECT_FALSE(parse_host_port_list(text).ok()) << text;
  }
}

}  // namespace
}  // namespace zinnia::host_port_test
