#include "lab/html_report.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "traffic/delay_analysis.h"
#include "traffic/delay_recorder.h"

namespace zinnia::lab {
namespace {

using traffic::DelayPoint;
using traffic::DelaySummary;
using traffic::Window;

// The plot area, in pixels.
constexpr double kLeft = 64;
constexpr double kTop = 34;
constexpr double kWidth = 900;
constexpr double kHeight = 300;
constexpr int kMaxPointCount = 1200;

// Each kind of band has its own row of the plot area, so that none hides another.
struct BandKind {
  const char* label;
  const char* color;
  int row_index;
};
constexpr BandKind kOperationBand{"operation", "#f3c4dc", 0};
constexpr BandKind kFaultBand{"fault", "#f7d9a0", 1};
constexpr BandKind kOutageBand{"no delivery", "#c4c8d0", 2};
constexpr double kBandHeight = kHeight / 3;

struct Curve {
  const char* label;
  const char* color;
  double DelaySummary::* value;
};
constexpr Curve kCurves[] = {{"maximum", "#c02424", &DelaySummary::max_us},
                             {"p99", "#2b6cb0", &DelaySummary::p99_us},
                             {"median", "#17743f", &DelaySummary::p50_us}};

// Time on a linear axis and delay on a logarithmic one, from 10 us to 10^`top_exponent` us.
struct Axes {
  Window span;
  int top_exponent;

  double get_x(Time time) const {
    const Time clamped = std::clamp(time, span.begin, span.end);
    return kLeft + kWidth * static_cast<double>((clamped - span.begin).count()) /
                       static_cast<double>((span.end - span.begin).count());
  }
  double get_y(double delay_us) const {
    return kTop + kHeight * (1 - (std::log10(std::max(delay_us, 10.0)) - 1) / (top_exponent - 1));
  }
};

std::string escape_html(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}});
}

std::string format_band(const Axes& axes, Time begin, Time end, const BandKind& kind) {
  return fmt::format(R"(<rect x="{:.1f}" y="{}" width="{:.1f}" height="{}" fill="{}"/>)",
                     axes.get_x(begin), kTop + kind.row_index * kBandHeight,
                     std::max(1.0, axes.get_x(end) - axes.get_x(begin)), kBandHeight, kind.color);
}

// Marks the times between `points`, each of which covers `step`.
std::string format_outages(const Axes& axes, const std::vector<DelayPoint>& points, Duration step) {
  std::string svg;
  Time begin = axes.span.begin;
  const auto add_band = [&](Time end) {
    if (end - begin >= step) {
      svg += format_band(axes, begin, end, kOutageBand);
    }
  };
  for (const DelayPoint& point : points) {
    add_band(point.time);
    begin = point.time + step;
  }
  add_band(axes.span.end);
  return svg;
}

std::string format_grid(const Axes& axes) {
  std::string svg;
  for (int exponent = 1; exponent <= axes.top_exponent; ++exponent) {
    const double delay_us = std::pow(10, exponent);
    svg += fmt::format(
        R"(<path d="M{0} {1:.1f}h{2}" stroke="#d9dde5"/><text x="{3}" y="{1:.1f}" dy="4" )"
        R"(text-anchor="end">{4:g} ms</text>)",
        kLeft, axes.get_y(delay_us), kWidth, kLeft - 6, delay_us / 1000);
  }
  Duration step = 1s;
  for (int index = 0; step * 12 < axes.span.end - axes.span.begin; ++index) {
    step *= index % 2 == 0 ? 5 : 2;
  }
  for (Time time = axes.span.begin; time <= axes.span.end; time += step) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{} s</text>)",
                       axes.get_x(time), kTop + kHeight + 18, (time - axes.span.begin) / 1s);
  }
  return svg;
}

std::string format_legend_entry(int index, const char* color, const char* label) {
  return fmt::format(
      R"(<rect x="{}" y="10" width="12" height="12" fill="{}"/><text x="{}" y="20">{}</text>)",
      kLeft + index * 100, color, kLeft + index * 100 + 17, label);
}

}  // namespace

std::string format_delay_plot(const Observations& observations) {
  const Window& span = observations.measurement;
  const Duration step =
      traffic::kHistogramInterval *
      (1 + (span.end - span.begin) / kMaxPointCount / traffic::kHistogramInterval);
  const std::vector<DelayPoint> points =
      compute_delay_series(observations.workload.traffic, span, step);
  if (points.empty()) {
    return "";
  }
  double max_us = 1000;
  for (const DelayPoint& point : points) {
    max_us = std::max(max_us, point.delay.max_us);
  }
  const Axes axes{span, static_cast<int>(std::ceil(std::log10(max_us)))};
  std::string svg =
      fmt::format(R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {} {}" role="img" )"
                  R"(font-family="sans-serif" font-size="12"><title>One-way delay</title>)"
                  R"(<rect width="100%" height="100%" fill="#fff"/>)",
                  kLeft + kWidth + 24, kTop + kHeight + 28);
  for (const OperationRecord& operation : observations.events.operations) {
    svg += format_band(axes, operation.window.begin, operation.window.end, kOperationBand);
  }
  for (const FaultRecord& fault : observations.events.faults) {
    svg += format_band(axes, fault.injection.begin, fault.get_end_time(), kFaultBand);
  }
  svg += format_outages(axes, points, step) + format_grid(axes);
  int index = 0;
  for (const Curve& curve : kCurves) {
    svg += fmt::format(R"(<polyline fill="none" stroke="{}" points=")", curve.color);
    for (const DelayPoint& point : points) {
      svg += fmt::format("{:.1f},{:.1f} ", axes.get_x(point.time),
                         axes.get_y(point.delay.*curve.value));
    }
    svg += "\"/>" + format_legend_entry(index++, curve.color, curve.label);
  }
  for (const BandKind& kind : {kOperationBand, kFaultBand, kOutageBand}) {
    svg += format_legend_entry(index++, kind.color, kind.label);
  }
  return svg + "</svg>";
}

std::string format_html_report(const proto::Report& report, const std::string& delay_plot) {
  return fmt::format(R"(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<title>Zinnia lab report</title>
<body style="max-width: 1000px; margin: 2em auto; font-family: sans-serif">
<h1>Zinnia lab report: {}</h1>
<p>One-way delay of all tenants' packets, by scheduled send time.</p>
{}
<pre>{}</pre>
</body>
</html>
)",
                     has_passed(report) ? "passed" : "failed", delay_plot,
                     escape_html(format_report(report)));
}

}  // namespace zinnia::lab
