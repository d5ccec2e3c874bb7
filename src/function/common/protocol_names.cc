#include "function/common/protocol_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <array>
#include <utility>

#include "packet/packet_view.h"

namespace zinnia {
namespace {

constexpr std::array<std::pair<uint8_t, std::string_view>, 4> kProtocolNames = {{
    {kProtocolTcp, "tcp"},
    {kProtocolUdp, "udp"},
    {kProtocolIcmp, "icmp"},
    {kProtocolIcmpv6, "icmp"},
}};

}  // namespace

std::string get_protocol_name(uint8_t protocol) {
  for (const auto& [number, name] : kProtocolNames) {
    if (number == protocol) {
      return std::string(name);
    }
  }
  return std::to_string(protocol);
}

std::vector<uint8_t> parse_protocol(std::string_view text) {
  const std::string lower_case = absl::AsciiStrToLower(std::string(text));
  if (uint32_t number = 0; absl::SimpleAtoi(lower_case, &number) && number <= 255) {
    return {static_cast<uint8_t>(number)};
  }
  std::vector<uint8_t> protocols;
  for (const auto& [number, name] : kProtocolNames) {
    if (name == lower_case) {
      protocols.push_back(number);
    }
  }
  return protocols;
}

}  // namespace zinnia
