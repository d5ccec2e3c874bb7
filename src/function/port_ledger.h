#pragma once

#include <functional>

#include "base/feature_level.h"
#include "zinnia/port_claims.pb.h"

namespace zinnia {

inline constexpr FeatureLevel kPortClaimLevel = 5;

// Connects the functions of one replica to the controllers' record of their ports.
struct PortLedger {
  // Placement.port_quarantines.
  google::protobuf::RepeatedPtrField<proto::PortQuarantine> quarantines;
  // A function calls this after Function::find_port_claim() has changed.
  std::function<void()> report_claim_change = [] {};
};

}  // namespace zinnia
