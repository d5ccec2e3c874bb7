#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace zinnia {

// Returns tcp, udp, icmp (for both IP versions) or the decimal number.
std::string get_protocol_name(uint8_t protocol);

// Returns the protocols that a name or a number selects, or none if `text` is invalid.
std::vector<uint8_t> parse_protocol(std::string_view text);

}  // namespace zinnia
