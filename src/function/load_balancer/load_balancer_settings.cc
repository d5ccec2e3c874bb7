#include "function/load_balancer/load_balancer_settings.h"

#include <fmt/format.h>

#include <algorithm>

#include "function/common/settings.h"
#include "packet/ip_address.h"
#include "packet/reply.h"
#include "state/key_hasher.h"

namespace zinnia {
namespace {

constexpr uint32_t kMaxPort = 65535;
constexpr uint32_t kMaxWeight = 1000;
constexpr uint32_t kMaxStreak = 100;
constexpr uint32_t kMaxVlanId = 4094;
constexpr double kMinCheckIntervalSeconds = 0.05;

uint64_t compute_id(uint64_t seed, const SocketAddress& address) {
  const std::array<uint64_t, 3> words = {load<uint64_t>(address.bytes.data()),
                                         load<uint64_t>(&address.bytes[8]),
                                         uint64_t{address.address_size} << 16 | address.port};
  const auto hash_words = [&](uint64_t key) {
    return KeyHasher(key).compute_hash(view_object(words).data(), sizeof(words));
  };
  return uint64_t{hash_words(seed)} << 32 | hash_words(~seed);
}

// Parses one service, and keeps the first error.
class ServiceParser {
 public:
  ServiceParser(const proto::Service& spec, ServiceSettings& service) {
    service.name = spec.name();
    service.protocol = spec.protocol() == "tcp" ? kProtocolTcp : kProtocolUdp;
    if (spec.protocol() != "tcp" && spec.protocol() != "udp") {
      add_error("protocol",
                fmt::format("protocol is \"{}\"; expected tcp or udp", spec.protocol()));
    }
    check_range("port", spec.port(), 1U, kMaxPort);
    check_range("vlan_id", spec.vlan_id(), 0U, kMaxVlanId);
    check_range("drain_timeout_s", spec.drain_timeout_s(), 0.0, kMaxTimeoutSeconds);
    check_range("affinity_timeout_s", spec.affinity_timeout_s(), 0.0, kMaxTimeoutSeconds);
    service.address = parse_address(spec.address(), spec.port());
    if (error_) {
      return;
    }
    service.id = compute_id(service.protocol, service.address);
    service.vlan_id = spec.vlan_id();
    service.drain_timeout =
        spec.has_drain_timeout_s() ? convert_timeout(spec.drain_timeout_s()) : 300s;
    service.affinity_timeout = convert_timeout(spec.affinity_timeout_s());
    service.shares_affinity = spec.shared_affinity();
    if (service.shares_affinity && service.affinity_timeout == Duration::zero()) {
      add_error("shared_affinity", "shared_affinity needs an affinity_timeout_s above 0");
    }
    service.rejects_when_all_down = spec.when_all_down() == proto::Service::ALL_DOWN_POLICY_REJECT;
    if (spec.has_health_check()) {
      parse_health_check(spec.health_check(), service);
    }
    service.backends.reserve(spec.backends_size());
    for (int index = 0; index < spec.backends_size() && !error_; ++index) {
      parse_backend(spec.backends(index), service);
      if (error_) {
        error_->path = fmt::format("backends[{}].{}", index, error_->path);
      }
    }
  }

  const std::optional<FunctionError>& get_error() const { return error_; }

 private:
  void add_error(std::string_view path, std::string message) {
    if (!error_) {
      error_ = FunctionError{std::string(path), std::move(message)};
    }
  }

  template <typename Number>
  void check_range(std::string_view path, Number value, Number minimum, Number maximum) {
    const bool is_in_range = value >= minimum && value <= maximum;
    if (!is_in_range) {
      add_error(path,
                fmt::format("{} is {}, but must be from {} to {}", path, value, minimum, maximum));
    }
  }

  SocketAddress parse_address(const std::string& text, uint16_t port) {
    const absl::StatusOr<InterfaceAddress> address = parse_interface_address(text);
    if (!address.ok() || text.find('/') != std::string::npos ||
        !is_unicast_address(address->bytes)) {
      add_error("address", fmt::format("address is \"{}\"; expected a unicast IP address such as "
                                       "192.0.2.1 or 2001:db8::1",
                                       text));
      return {};
    }
    return {address->bytes, port};
  }

  void parse_health_check(const proto::HealthCheck& spec, ServiceSettings& service) {
    const std::string& protocol = spec.protocol();
    if (spec.has_protocol() && protocol != "tcp" && protocol != "icmp") {
      add_error("health_check.protocol",
                fmt::format("protocol is \"{}\"; expected tcp or icmp", protocol));
    }
    if (spec.has_port()) {
      check_range("health_check.port", spec.port(), 1U, kMaxPort);
    }
    const uint32_t rise = spec.has_rise() ? spec.rise() : 2;
    const uint32_t fall = spec.has_fall() ? spec.fall() : 3;
    check_range("health_check.rise", rise, 1U, kMaxStreak);
    check_range("health_check.fall", fall, 1U, kMaxStreak);
    if (spec.has_interval_s()) {
      check_range("health_check.interval_s", spec.interval_s(), kMinCheckIntervalSeconds,
                  kMaxTimeoutSeconds);
    }
    if (!error_) {
      service.health_check = {
          protocol.empty() ? service.protocol == kProtocolTcp : protocol == "tcp",
          static_cast<uint16_t>(spec.port()), get_timeout(spec.interval_s(), 2s),
          static_cast<uint8_t>(rise), static_cast<uint8_t>(fall)};
    }
  }

  void parse_backend(const proto::Backend& spec, ServiceSettings& service) {
    const uint32_t port = spec.has_port() ? spec.port() : service.address.port;
    const uint32_t weight = spec.has_weight() ? spec.weight() : 1;
    check_range("port", port, 1U, kMaxPort);
    check_range("weight", weight, 1U, kMaxWeight);
    const SocketAddress address = parse_address(spec.address(), port);
    if (address.address_size != service.address.address_size ||
        address.has_address(service.address.get_address())) {
      add_error("address", fmt::format("address is \"{}\"; expected an address of the service's IP "
                                       "version other than the service's own",
                                       spec.address()));
    }
    const uint64_t id = compute_id(service.id, address);
    const auto next = std::ranges::lower_bound(service.backends, id, {}, &BackendSettings::id);
    if (next != service.backends.end() && next->id == id) {
      add_error("address", fmt::format("backend {} is repeated", address.format_text()));
    }
    service.backends.insert(next, {id, address, weight, spec.drain()});
  }

  std::optional<FunctionError> error_;
};

}  // namespace

SocketAddress::SocketAddress(Bytes address, uint16_t port_number)
    : port(port_number), address_size(address.size()) {
  std::ranges::copy(address, bytes.begin());
}

std::string SocketAddress::format_text() const {
  const std::string text = format_ip_address(get_address());
  return address_size == 4 ? fmt::format("{}:{}", text, port) : fmt::format("[{}]:{}", text, port);
}

std::optional<FunctionError> parse_services(const proto::LoadBalancerSpec& spec,
                                            std::vector<ServiceSettings>& services) {
  if (spec.has_backend_port() && !parse_side(spec.backend_port())) {
    return FunctionError{
        "load_balancer.backend_port",
        fmt::format("backend_port is \"{}\"; expected inside or outside", spec.backend_port())};
  }
  int backend_count = 0;
  for (const proto::Service& service : spec.services()) {
    backend_count += service.backends_size();
  }
  if (spec.services_size() > kMaxServiceCount || backend_count > kMaxBackendCount) {
    return FunctionError{
        "load_balancer.services",
        fmt::format("{} services with {} backends exceed the limit of {} services or {} backends",
                    spec.services_size(), backend_count, kMaxServiceCount, kMaxBackendCount)};
  }
  services.reserve(spec.services_size());
  for (int index = 0; index < spec.services_size(); ++index) {
    ServiceSettings service;
    std::optional<FunctionError> error = ServiceParser(spec.services(index), service).get_error();
    for (const ServiceSettings& other : services) {
      if (!error && other.id == service.id) {
        error = {"address", fmt::format("two services have the address {} and the same protocol",
                                        service.address.format_text())};
      } else if (!error && !service.name.empty() && other.name == service.name) {
        error = {"name", fmt::format("two services are named \"{}\"", service.name)};
      }
    }
    if (error) {
      error->path = fmt::format("load_balancer.services[{}].{}", index, error->path);
      return error;
    }
    for (ServiceSettings& other : services) {
      if (other.shares_affinity_with(service)) {
        other.affinity_timeout = service.affinity_timeout =
            std::max(other.affinity_timeout, service.affinity_timeout);
      }
    }
    services.push_back(std::move(service));
  }
  return std::nullopt;
}

}  // namespace zinnia
