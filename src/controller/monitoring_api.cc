// The routes of Api for metrics, events, traces and captures.
#include "controller/api.h"
#include "controller/api_support.h"
#include "controller/inspection.h"
#include "controller/loop_call.h"
#include "controller/metrics.h"

namespace zinnia {
namespace {

constexpr uint64_t kDefaultEventLimit = 1000;
constexpr uint64_t kMaxEventLimit = 10'000;

}  // namespace

std::vector<HttpRoute> Api::create_monitoring_routes() {
  const auto create_slice_route =
      [this]<typename Request, typename Result>(
          const char* path, const char* summary,
          absl::StatusOr<Result> (*run_request)(EventLoop&, Controller&, const std::string&,
                                                const Request&)) -> HttpRoute {
    const auto handler = [this, run_request](const HttpRequest& request) -> Reply {
      Request body;
      absl::Status status = parse_body(request, body);
      if (status.ok()) {
        status = synchronize_cache(request);
      }
      return status.ok()
                 ? create_reply(run_request(loop_, controller_, request.path_parameter, body))
                 : status;
    };
    return {"POST",
            path,
            {"stale"},
            handler,
            {summary, Request::descriptor(), Result::descriptor()},
            Scheduling::kSwitchQuery};
  };
  return {
      {"GET",
       "/v1/events",
       {"cursor", "limit", "wait_s", "stale", "slice"},
       std::bind_front(&Api::get_events, this),
       {"List events, or wait for one", nullptr, proto::EventList::descriptor()}},
      create_slice_route("/v1/slices/*/trace", "Show what a slice would do with a frame",
                         trace_frame),
      create_slice_route("/v1/slices/*/capture", "Start, read or stop a packet capture",
                         read_capture),
  };
}

// It answers without a quorum too, because that is when the metrics matter most.
HttpRoute Api::create_metrics_route() {
  return {"GET",
          "/metrics",
          {},
          [this](const HttpRequest&) {
            return HttpReply{
                .body = format_metrics(loop_, controller_, build_status(), options_.tls),
                .content_type = "text/plain; version=0.0.4; charset=utf-8"};
          },
          {},
          Scheduling::kReserved};
}

Api::Reply Api::get_events(const HttpRequest& request) {
  const auto limit = parse_limit(request, kMaxEventLimit);
  const absl::StatusOr<Duration> timeout = parse_wait_timeout(request);
  if (!limit.ok() || !timeout.ok()) {
    return limit.ok() ? timeout.status() : limit.status();
  }
  const absl::StatusOr<std::string> slice = parse_slice_filter(request);
  if (!slice.ok()) {
    return slice.status();
  }
  std::optional<EventCursor> cursor;
  if (const std::string text = get_parameter(request, "cursor"); !text.empty()) {
    const absl::StatusOr<EventCursor> parsed = parse_event_cursor(text);
    if (!parsed.ok()) {
      return parsed.status();
    }
    cursor = *parsed;
  }
  if (absl::Status status = synchronize_cache(request); !status.ok()) {
    return status;
  }
  const EventLog& log = controller_.get_event_log();
  const size_t count = *limit == 0 ? kDefaultEventLimit : *limit;
  const bool is_tenant = request.principal.role == Role::kTenant;
  const auto wait_for_events = [&](const auto& callback) {
    controller_.wait_until(
        [&log, cursor, slice] { return !cursor || log.has_events_after(*cursor, *slice); },
        *timeout,
        [&log, cursor, count, slice, is_tenant, callback] {
          callback(log.read_events(cursor, count, *slice, is_tenant));
        },
        is_tenant);
  };
  return create_reply(start_on_loop<proto::EventList>(loop_, wait_for_events).get());
}

}  // namespace zinnia
