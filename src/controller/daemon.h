#pragma once

#include <absl/status/status.h>

#include <string>

#include "tls/identity.h"

namespace zinnia {

// The command line's values; `zinnia-controller --help` describes them.
struct ControllerFlags {
  std::string name;
  std::string data_directory;
  std::string api_listen = "127.0.0.1:7480";
  std::string switch_listen = "127.0.0.1:7481";
  std::string store_client_listen = "127.0.0.1:7482";
  std::string cluster;
  std::string store_peer_listen;
  std::string store_supervisor_listen;
  std::string store_force_rebuild;
  std::string store_restore;
  std::string store_endpoints;
  TlsFlags tls;
};

// Runs one controller replica until SIGTERM or SIGINT.
absl::Status run_controller(const ControllerFlags& flags);

}  // namespace zinnia
