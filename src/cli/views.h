// The table format of the API's objects: a list for `get` and details for `describe`.
#pragma once

#include "cli/console.h"
#include "zinnia/api.pb.h"
#include "zinnia/cli.pb.h"

namespace zinnia::cli {

template <typename View>
using Views = google::protobuf::RepeatedPtrField<View>;

// The first row is the header.
std::vector<Row> build_rows(const Views<proto::SliceView>& slices);
std::vector<Row> build_rows(const Views<proto::SwitchView>& switches);
std::vector<Row> build_rows(const Views<proto::MoveView>& moves);
std::vector<Row> build_rows(const Views<proto::OperationView>& operations);

void print_slice_details(const proto::DescribeSliceOutput& description, Console& console);
void print_switch_details(const proto::SwitchView& view, Console& console);
void print_move_details(const proto::MoveView& move, Console& console);
void print_operation_details(const proto::OperationView& operation, Console& console);
// Prints the blockers, and the switches that are safe to stop.
void print_fleet_outcome(const proto::OperationView& operation, Console& console);

}  // namespace zinnia::cli
