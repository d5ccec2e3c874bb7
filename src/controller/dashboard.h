#pragma once

#include <vector>

#include "controller/http_server.h"

namespace zinnia {

// Returns the routes that serve the files of src/dashboard, which are compiled into the program.
std::vector<HttpRoute> create_dashboard_routes();

}  // namespace zinnia
