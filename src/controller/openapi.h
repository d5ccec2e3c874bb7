#pragma once

#include <vector>

#include "controller/http_server.h"

namespace zinnia {

// Returns the route that serves an OpenAPI 3.1 description of `routes`.
HttpRoute create_openapi_route(const std::vector<HttpRoute>& routes);

}  // namespace zinnia
