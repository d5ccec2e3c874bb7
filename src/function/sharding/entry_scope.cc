#include "function/sharding/entry_scope.h"

#include <algorithm>
#include <array>

#include "function/function.h"

namespace zinnia {

EntryScope EntrySteering::get_ipv6_scope(Bytes inside, Bytes outside) const {
  std::array<uint8_t, 32> pair;
  std::ranges::copy(outside, std::ranges::copy(inside, pair.begin()).out);
  return {static_cast<uint16_t>(steering_.get_pair_bucket(pair, Side::kInside))};
}

EntryScope EntrySteering::find_static_scope(uint32_t address, uint16_t port,
                                            uint8_t protocol) const {
  for (const auto& [id, function] : earlier_functions_) {
    if (const auto host = function->find_bucket_address(address, port, protocol)) {
      return {static_cast<uint16_t>(steering_.get_address_bucket(*host))};
    }
  }
  return kShardScope;
}

}  // namespace zinnia
