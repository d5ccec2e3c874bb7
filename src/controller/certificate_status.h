#pragma once

#include <string>
#include <vector>

#include "tls/identity.h"

namespace zinnia {

// Returns the status problems of controller `replica_name`: a TLS directory that it cannot reload,
// and the certificates in use that expire within 30 days.
std::vector<std::string> list_certificate_problems(TlsIdentity& tls,
                                                   const std::string& replica_name);

}  // namespace zinnia
