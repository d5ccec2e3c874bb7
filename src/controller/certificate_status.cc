#include "controller/certificate_status.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "base/clock.h"

namespace zinnia {
namespace {

// The alert ZinniaCertificateExpiring has the same threshold.
constexpr Duration kExpiryWarningPeriod = 30 * 24h;
// A fleet's certificates tend to expire on the same day.
constexpr size_t kMaxListedCount = 5;

}  // namespace

std::vector<std::string> list_certificate_problems(TlsIdentity& tls,
                                                   const std::string& replica_name) {
  std::vector<std::string> problems;
  if (const absl::Status status = tls.get_reload_status(); !status.ok()) {
    problems.push_back(
        fmt::format("controller {} uses the former contents of its TLS directory: {}", replica_name,
                    std::string(status.message())));
  }
  const Duration now = read_unix_time();
  std::vector<CertificateExpiry> expiries = tls.list_expiries();
  std::erase_if(expiries, [&](const auto& expiry) {
    return expiry.unix_time_s > (now + kExpiryWarningPeriod) / 1s;
  });
  std::ranges::sort(expiries, {}, &CertificateExpiry::unix_time_s);
  for (size_t index = 0; index < std::min(expiries.size(), kMaxListedCount); ++index) {
    const CertificateExpiry& expiry = expiries[index];
    problems.push_back(fmt::format(
        "the certificate of {} {} {} on {:%F %R} UTC; {}", expiry.role, expiry.name,
        expiry.unix_time_s < now / 1s ? "expired" : "expires", fmt::gmtime(expiry.unix_time_s),
        expiry.role == kAuthorityRole ? "replace the authority, starting with `zinnia pki init`"
                                      : "run `zinnia pki renew`"));
  }
  if (expiries.size() > kMaxListedCount) {
    problems.push_back(fmt::format("{} more certificates expire within {} days",
                                   expiries.size() - kMaxListedCount, kExpiryWarningPeriod / 24h));
  }
  return problems;
}

}  // namespace zinnia
