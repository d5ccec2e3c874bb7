#include "controller/dashboard.h"

namespace zinnia {
namespace {

struct Asset {
  const char* path;
  const char* content_type;
  const char* text;
};

constexpr Asset kAssets[] = {
#include "dashboard_assets.inc"
};

}  // namespace

std::vector<HttpRoute> create_dashboard_routes() {
  std::vector<HttpRoute> routes;
  for (const Asset& asset : kAssets) {
    routes.push_back({"GET", asset.path, {}, [&asset](const HttpRequest&) {
                        return HttpReply{.body = asset.text, .content_type = asset.content_type};
                      }});
    routes.back().is_static_asset = true;
  }
  return routes;
}

}  // namespace zinnia
