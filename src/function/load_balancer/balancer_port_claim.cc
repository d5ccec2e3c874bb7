#include "function/load_balancer/balancer_port_claim.h"

#include "packet/packet_view.h"

namespace zinnia {
namespace {

constexpr Duration kHoldScanInterval = 60s;

proto::PortClaim make_claim(uint64_t function_id, const std::set<SocketAddress>& backends,
                            Duration udp_timeout) {
  proto::PortClaim claim;
  claim.set_function_id(function_id);
  for (const SocketAddress& address : backends) {
    proto::PortClaim::Backend& backend = *claim.add_backends();
    backend.set_address(address.get_address().data(), address.get_address().size());
    backend.set_port(address.port);
  }
  proto::ReplyPeriod& period = *claim.add_reply_periods();
  period.set_protocol(kProtocolUdp);
  period.set_duration_s(
      std::chrono::ceil<std::chrono::seconds>(udp_timeout + kReplacedPortHold).count());
  return claim;
}

}  // namespace

proto::PortClaim make_claim_of_all_backends(const proto::FunctionSpec& function) {
  std::vector<ServiceSettings> services;
  parse_services(function.load_balancer(), services);
  std::set<SocketAddress> backends;
  for (const ServiceSettings& service : services) {
    for (const BackendSettings& backend : service.backends) {
      if (service.protocol == kProtocolUdp) {
        backends.insert(backend.address);
      }
    }
  }
  return make_claim(function.id(), backends, get_udp_timeout(function.load_balancer()));
}

void BalancerPortClaim::use_ledger(const PortLedger& ledger) {
  ledger_ = &ledger;
  claim_.reset();
  next_scan_ = Time::min();
  quarantined_backends_.clear();
  for (const proto::PortQuarantine& quarantine : ledger.quarantines) {
    for (const proto::PortClaim::Backend& backend : quarantine.claim().backends()) {
      if (backend.address().size() == 4 || backend.address().size() == 16) {
        quarantined_backends_.emplace(view_string(backend.address()), backend.port());
      }
    }
  }
}

void BalancerPortClaim::add_backend(const SocketAddress& backend) {
  has_unpublished_backend_ |= backends_.insert(backend).second;
}

void BalancerPortClaim::start_scan() {
  backends_.clear();
  next_scan_ = kNever;
}

void BalancerPortClaim::publish_claim(Time clock, Duration udp_timeout) {
  claim_ = make_claim(function_id_, backends_, udp_timeout);
  has_unpublished_backend_ = false;
  if (!backends_.empty()) {
    next_scan_ = std::min(next_scan_, clock + kHoldScanInterval);
  }
  ledger_->report_claim_change();
}

}  // namespace zinnia
